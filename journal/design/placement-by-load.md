# Placing strips by load

2027-01-05. Replaced by [columns](columns.md). 25d8cf4e has the code, in `internal/stripe/load.go`.

A front-end leaves an enclosure out of its new stripes for a few seconds when that enclosure's strips keep coming back late. The stripes are
then narrower, and its open segments are set aside until the enclosure has rested.

## The problem

At 22+2 over 24 enclosures every stripe has a strip in each, and waits for the slowest. With every enclosure held to one rate, halving two of them
takes away 4% of the capacity. It took away 45% of the throughput. [Steering](slow-drives.md) did not help with a slow link, because it asks the
drives how they fare, and they were fine.

## The options

`scripts/uneven.sh` holds each enclosure to 16 MB/s, times two checkpoints of 1 GiB from 48 writers, and then does so again with two enclosures at 8 MB/s.
The share is the second rate against the first, scaled to the capacity that is left. Leaving both enclosures out for good would give 95%.

| Share of the capacity that is left; every run | By link | By disk |
|---|---|---|
| Even filling (386be9e) | 55% | 84%, 80%, 82% |
| Rests | 87%; 89% with 12 front-ends and drives of 64 GiB | 81% |
| **Rests, and no doubling up** | | 85%, 88% |

- **Even filling** is what there was. It already did well by disk, but by luck: a cgroup's throttle makes a disk report a pace that is many times
  worse, and so steering took the two for laggards.
- **Rests** go by latency, which sees a slow disk, server or link alike. The journal on slow drives rejected latency, because under full load the whole
  queue gathers at the slowest enclosure, however little slower it is. That is true, and it matters when the response is to write stripes again. It
  does not matter when the response is only to send the next stripes elsewhere, since the enclosure has its queue to work on meanwhile. So both
  mechanisms stay: one is certain and drastic, the other quick and cheap.
- **Narrowing, rather than doubling up.** A stripe that left out two enclosures used to stay 24 wide, with second strips in two others. Those two
  then had twice the load of the rest, and set the same pace as the slow ones had. At 20+2 parity costs 10% instead of 9.1%. The same rule now applies
  when an enclosure is dead.
- **Closing the open segments,** as steering does, was not built. A closed segment keeps its whole zones, which are up to 256 MiB each, and rests are
  frequent. Setting them aside costs nothing, and gives the session something to try the enclosure with afterwards.
- **Weights from the enclosures' reports** were not built either. An enclosure cannot see its own link.

At 80 front-ends on [virtual machines that were short of CPU](../runs/eighty-front-ends.md#on-separate-machines), each session began about one rest a second. The stall was no better than
that of a build without rests, and no worse. Whether those rests were deserved is not known.

## What it costs

- Enclosures fill unevenly while one is slow. The rebalancer evens that out later, and does not send strips to an enclosure that its session is resting.
  Once the cluster is short of room, nobody rests: even filling then matters more than speed.
- Clusters of fewer than eight enclosures never rest one. At 6+2 a narrower stripe costs too much.
- Reads are not helped. They go where the data is.

## Wrong guesses

- My first test of a hiccup froze an enclosure whose disk was exactly as quick as the others, and expected no rest. It got one, rightly: in a closed loop
  the backlog of a hiccup never drains by itself.
- The first version made things worse by disk, 81% against 84%. Steering was leaving the slow enclosures out first, and doubling up on two others.
