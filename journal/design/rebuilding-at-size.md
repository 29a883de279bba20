# Rebuilding at size

2027-01-10. In use.

The review of 25d8cf4e found three faults in rebuilding, none of which small drives show.

## Strips stay apart

A rebuilt strip went to the drive with the most room, which was nearly always in another strip's enclosure. After one drive of 96, 155 of the 276 pairs of enclosures were fatal to reads. After an enclosure had been away, 275 were.

| Option | Fatal pairs after a drive; after an enclosure |
|---|---|
| Rebuilding and rebalancing prefer an enclosure without a strip | 0; 117, in that review |
| **That, and a pass that parts doubled strips** | 0; 0, in virtual time |

Rebalancing cannot be that pass, since it stops when the drives are about equally full. The pass runs when nothing needs rebuilding, and reads no record unless the last scan has counted a doubled strip.

- **Only segments that can be wholly apart count.** With 13 to 23 enclosures some pairs are fatal anyway, and parting could fill a small new enclosure to the brim.
- **A rebuild looks for such a place only in the shares that report room.** A vain search of all shares makes the next one wait, and that next one would be the search for any place at all.
- **It doubles a strip rather than use an avoided enclosure.** The first version did not, and a tester timed its rebuild over a slow link at 58 s, against 5.

The count is the last field of a session's report, which earlier builds ignore. So during an upgrade it covers only the new front-ends' shares.

## Rests follow the clients' waiting

Any client's call earned a rest of twice the work, so 20 reads a second cut one front-end from 3.1 GB/s to 1.2. And the rest came after a whole segment, which at size takes longer than a checkpoint.

Rests now go by the mean number of calls that are waiting, and come after each 4 MiB. That mean is the clients' rate times their latency, so it rises both with a checkpoint and when the rebuild itself slows a trickle.
Latency alone was not used, since it needs a baseline. Eight segments are rebuilt at once, in place of three, and under load they rest so as to do the work of three.

| One front-end, 24 enclosures, five busy cores | Alone, GB/s read | Beside 20 reads a second |
|---|---|---|
| 25d8cf4e, in that review | 3.1 | 1.2 |
| Now | 1.35 (the first), 3.08 | 2.71, 2.76 |

Those rebuilds took a second each, and were sampled every 0.1 s. In virtual time one took 238 ms alone, 206 beside a trickle, and 1,285 beside four readers that never paused.
The cores bound the rate here, so what eight segments gain on a real network is not measured. **A front-end that always has a client waiting still rebuilds at a third of the old idle rate,** even if its links have room.

## A reboot starts no rebuild

Strips waited 30 s for a silent drive. An enclosure of the planned size takes minutes to boot, and at least four hours to rebuild.
Now they wait a minute for each TiB of an enclosure that is silent as a whole, from 30 s up to ten minutes, unless their segment lacks anything else. Ten minutes adds 4% to the time without full redundancy.
A fixed ten minutes was rejected, since for a small enclosure it would be most of that time.
