# Steering round a slow drive

**Problem.** On 24 enclosures, one disk held to 20 MiB/s for 8 s made a checkpoint take 27 s instead of 11
([scale](../docs/scale.md)). Every stripe has a strip in each enclosure, and a drive that answers is never taken for dead.

## Telling slow from busy

The first plan was to hedge a stripe whose last strip comes long after the others. I dropped it unbuilt. Writers are a
closed loop, so under full load the whole queue gathers at the slowest drive, however little slower that is. Its
latency is then many times its peers', just when writing stripes twice would hurt most.

Only the drive can see its service time apart from its queue. So each reports, with every probe, for how long its disk has
been busy and what a MiB has lately taken. A drive **lags** if it was busy for three quarters of the last 0.4 s, and six
times slower than the median in three samples running. Sessions ask only while they have reads or writes under way.

Three versions of that failed in virtual time, on `TestOverloadIsNotLag` or `TestWritesSteerRoundASlowEnclosure`:

- Differences of counters over a window. A transfer longer than the window made its drive look slow, and then quick.
- The last 32 transfers. With large stripes that took seconds to notice. It is now also at most 0.1 s of busy time.
- The median of all drives. When every disk slowed at once, the idle ones still had their old pace. Only those that work are peers now.

## What is done about it

- New segments leave the laggard out, and are narrower if need be. If three strips cannot be had without it, it is used.
- Stripes in flight are written again elsewhere, without waiting for it.
- Their strips would still be queued at its disk, ahead of the cell pages that share it. The session fences itself out of those
  zones, with the CAS that a rebuild would use, and the queued writes then fail unwritten. No new verb was needed.
- A read gives it 25 ms, since its cache may be quick, and then decodes. While one such read is out, others decode at once.
- After 8 to 12 s a session uses it again, and after a relapse twice that. That is the probe: all see its report. The figures
  below are from when it began at 2 s.
- If two drives of an enclosure lag, so does the rest. Otherwise the third took their place, and cost another second.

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

**Not covered.** A slow link or server, since the disk then reports a good pace. A disk that is less than six times slower.
Reads that were sent before the drive was found. And metadata, which has no way round: it only gets the disk to itself.
