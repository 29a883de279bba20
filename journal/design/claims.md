# Claims of space, and other crowds in transactions

*2027-01-04. The claims are superseded by [arenas](arenas.md); the cure for one hot name is in force.* A scan looks up each transaction's decision once,
and not once for each intent that it meets. A transaction that keeps failing starts its next attempt with the record that changed under it.

**Commits.** bc3adc8 has the measurement, and 8a4c10a the faster claims. bc5287e and ba5a42c cure the starvation. The other variants in the table
were not committed. 6c8090a replaced this allocator.

## Claims of space

At this time each drive had bitmaps of its free zones, in records called *chunks*. To *claim* the zones of a new segment, a session scanned the bitmaps,
and then changed them in one transaction. That transaction marked each record with an *intent* until it was decided.

**The problem.** On 80 front-ends one checkpoint fell to a trickle and took 37 s, with only a few front-ends writing. The
counters pointed at claims of zones, and [virtual time showed them queueing](../runs/scale.md#claims-of-space-queue-up) with no fault at all.

The table combines four changes:

- **Patience in polls.** A writer that meets an intent aborts its owner only after a number of looks at the decision, as well as after a time.
- **Overwriting.** A writer writes straight over an intent whose transaction is already decided.
- **Split points.** The allocator tells the tree where to split the leaves that hold segments and zones. The code called these points *seams*.
- **One look-up.** A scan looks up each transaction's decision once, however many of its intents it meets.

In `go test ./internal/stripe -v -run CrowdClaims -wide`, 80 sessions make four claims each, on drives of 7 GiB, with a round trip of 10 ms. Each row has two runs.

| | All claims, s | The median claim, s |
|---|---|---|
| Before | 19.2, 20.9 | 2.9, 3.4 |
| Patience in polls | 17.5, 19.1 | 2.9, 3.2 |
| Chunks of only 4 zones, so that no two sessions share a record | 19.7, 22.0 | 2.6, 2.8 |
| Patience in polls, overwriting and split points | 16.4, 17.9 | 3.1, 2.9 |
| **All four changes** | 8.0, 8.9 | 1.1, 1.3 |
| All but overwriting | 14.9, 9.5 | 1.3, 1.2 |
| All but the split points | 10.2, 9.7 | 1.3, 1.3 |
| All four, and a scan of free space that ignores intents altogether | 10.4, 7.4 | 1.1, 1.0 |

**Wrong guesses.** Waits and aborts had risen, so we blamed the writers. We thought that they had too little patience, and that too many shared one record. Curing both
changed nothing. A trace then showed that hardly any writer was blocked. The time went in a *reader*: the scan of free space that comes
before each claim. It looked up a decision for every intent, one round trip after another, and each claim leaves 48 intents.

Ignoring intents in that scan takes another sixth off the median. We left it out, because every caller would have had one more kind of read to tell apart.
Most of the remaining time is the first 3 s, in which a new tree splits into enough leaves. On drives of 2 TiB, where sessions share no chunk, all claims take 6.5 and 6.8 s.

**None of this had run on many machines,** so it was not known to cure the 37 s. It later turned out [not to](arenas.md).

## Starvation on one hot name

[The audit](../runs/final-audit.md) had some sixteen clients on 8 front-ends replace one name. Renames took up to 22 s.

A contended transaction places its intents in the order of their keys. A rename changes two entries: the temporary name and the hot one. If the temporary name
sorted first, the hot one had changed again by the time the rename reached it, on every attempt. A PUT has only one entry, so it went straight to the hot name and won.

Now the next attempt begins with the records that changed under the last one. In runs of 35 s, the slowest request
went from 9.1, 10.2 and 13.1 s to 5.5, 5.7, 5.9 and 6.1 s. When the machine is short of cores it is still 20 s, and up to 40 s under faults.
About as many renames as before take over 2 s. Each rename must win its race, whereas a PUT that loses can be acked as if it had been overwritten at once.
That load belongs to the audit, and is not in this repository.

GETs starved too, on a file that was changed without a pause. Each attempt checked the file's inode and its path in parallel, and found that the inode
had changed. Now, if only one leaf has changed, the next attempt accepts that leaf as it was just read, and checks only the others.
