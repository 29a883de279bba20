# Steering round a slow drive

*2027-01-04. In force,* and [placement by load](placement-by-load.md) now covers slow links and servers too.
Each drive reports how fast its own disk works, and one that is far slower
than its peers is left out of new stripes for some seconds. Stripes that are waiting for it are written elsewhere, and reads rebuild its bytes from parity.

Commits: 4a3131f built it, 2092c84 corrected how a drive's speed is judged, and 02ef790 made sessions avoid a slow drive for longer. Hedging was not built.

**Problem.** On 24 enclosures, one disk held to 20 MiB/s for 8 s made a checkpoint take 27 s instead of 11
([scale](../runs/144-machines.md)). Every stripe has a strip in each enclosure, and a drive that answers is never taken for dead.

## Telling slow from busy

The first plan was to hedge: to write a stripe again elsewhere if its last strip is acked long after the others. I dropped it unbuilt.
Each writer waits for an answer before it sends more, so under full load the whole queue gathers at the slowest drive, however little slower that is. Its
latency is then many times its peers', just when writing stripes twice would hurt most.

Only the drive can see its service time apart from its queue. So each reports, with every probe, for how long its disk has
been busy and what a MiB has lately taken. A drive **lags** if it was busy for three quarters of the last 0.4 s, and was six
times slower than the median in three successive samples. Sessions ask only while they have reads or writes under way.

Three versions of that failed in virtual time, on `TestOverloadIsNotLag` or `TestWritesSteerRoundASlowEnclosure`:

- The first took differences of counters over a window of time. A transfer longer than the window made its drive look slow, and then quick.
- The second looked at the last 32 transfers. With large stripes it took seconds to notice a change. It now also looks back over at most 0.1 s of busy time.
- The third compared with the median of all drives. When every disk slowed at once, the idle ones still reported their old speed. Now only drives that are working count.

## What is done about it

- New segments leave the slow drive out, and are narrower if need be. If three strips cannot be had without it, it is used.
- Stripes in flight are written again elsewhere, without waiting for it.
- The first copies of their strips would still be queued at the slow disk, ahead of the metadata pages that share it. So the session changes the
  generation of those zones, with the CAS that a rebuild would use, and the drive then refuses the queued writes. The fabric needed no new operation.
- A read waits 25 ms for the slow drive, since the bytes may be in its cache, and then decodes them from the other strips.
  While one such read is waiting, others decode at once.
- After 8 to 12 s a session uses the drive again, or after twice that if it has been slow again. That use is the test of whether it has recovered, since all sessions
  see the drive's report. The figures below are from when this wait began at 2 s.
- If two drives of an enclosure lag, the rest of that enclosure is avoided too. Without this rule the third drive took their place, and cost another second.

## Figures

`go test ./internal/stripe -v -run SteerRound -wide`: on 24 simulated enclosures, 16 front-ends stored 1,944 files in 6 s, and 1,759
with one enclosure twenty times slower from the start.

Real processes: `bench train --size 2GiB --writers 64` over NFS, 6 enclosures, 8 cores. 0.3 s into the checkpoint, one
enclosure's process was held to 20 MiB/s for 8 s, by a `blkio` cgroup.

| In turn | Stall, s |
|---|---|
| Before | 9.02, 8.91, 8.88 |
| **Steering** | 2.85, 1.81, 2.02 |
| Steering, with no fault; no drive was taken to lag | 1.77 |

**Not covered.** This does not notice a slow link or server, since the disk then reports a good speed, or a disk that is less than six times slower.
It does not help reads that were sent before the drive was found. And metadata cannot avoid the drive: it gains only by having the disk to itself.
