# The queues that many front-ends make

2027-01-10. In use.

Front-ends share the least number of turns at their gates, and long reads have a window for each link once they meet a queue. That halves the queues. Where the mark is ignored, samples' p99 is now under a second with 16 front-ends, and not with 32.

## The problem

Each front-end's gate admitted at least 16 MiB. With 32 of them behind links of 30 MB/s, [samples waited for seconds](columns.md#what-it-gains), and stripes skipped 7% of steady links for nothing.

The queues were measured by asking `tc` for each port's backlog twice a second. A link's [window](priority.md) never goes below one write. So its queue is a strip from every front-end, less what rests take away, and only smaller strips or longer rests shorten it.

## The options

These had 16 front-ends and links of 15 MB/s, which queue like 32 at 30, on five busy cores. There are two seeds of ragged links. The queue is the mean at the three slowest links.

| Change | Save | Queue, ms | Samples' p99, s | Restore: queue, ms | Samples' p99, s |
|---|---|---|---|---|---|
| None | 72, 62% | 319, 363 | 2.8, 3.2 | 320, 366 | 5.2, 4.9 |
| A gate of at least 4 MiB; read turns lapse after 3 s | 79% (seed 2) | 186, 188 | 2.2 | 228, 273 | 3.3 |
| 4 MiB; windows down to 32 KiB, with rests of up to 2 s, for reads too | 83, 83% | 135, 154 | 1.3, 1.5 | 142, 175 | 1.1, 2.1 |
| ...and rests twice as long, whatever small requests meet | 79, 79% | 84, 128 | 1.2, 2.1 | 134, 108 | 0.9, 0.9 |
| 4 MiB; windows down to 32 KiB; that of reads allows 60 ms, and never rests | 81, 79% | 142, 130 | 1.8, 2.0 | 220, 272 | 3.0, 2.0 |

**Rests for reads won here, and were rejected.** A rest assumes that the front-end's own load makes the delay. On machines, a host that withholds the CPU makes one too. With 100 ms of that, 80 front-ends would
get about 76 MB/s from an enclosure that can give 300, and a read of a tall stripe cannot skip it. Shaped links cannot show that case, since this kernel cannot add a delay. To try rests, pass `smallQueueing` to `answered` in `noteLongRead`.

So the last row was taken, except that writes keep their least window of 128 KiB. The window of reads is not used until a read has met a queue of 60 ms, and so costs a healthy cluster nothing.

The gate's floor is 128 MiB shared among the front-ends, from 16 down to 4 each. With 64 MiB, eight front-ends left the quick links with a queue of 5 ms, and saved at 57 to 70% on busy cores.
A floor that falls only under load was not built: the first stripes of a checkpoint make the longest queue. The gate still opens to what was stored in the last 0.4 s, so a lone writer loses a round or two.

## What it gains

These had 32 front-ends and links of 30 MB/s, on 32 cores that others were using. Each is one run. The new build has [flat stripes](restores.md) too.

| | Save | More space | Samples while saving: median; p99, s | While restoring |
|---|---|---|---|---|
| Ragged, before | 76% | 25% | 1.29; 3.2 | 0.48; 3.0 |
| ...now, two seeds | 75, 82% | 31, 30% | 0.44, 0.56; 2.0, 1.7 | 0.57, 0.81; 2.1, 3.0 |
| Steady, before | 90% | 6% | 0.47; 1.2 | 0.23; 0.65 |
| ...now | 90% | 3% | 0.38; 1.0 | 0.27; 0.78 |

A later build, with other changes to metadata, gave p99s while saving of 0.65 and 0.68 s with 16 front-ends on ragged links, and 1.7 s with 32. On steady links 32 gave 0.81 s, and saved at 85%.

With 80 front-ends and no shaping, a save cost 13.0 CPU-seconds for a GB, against 14.3. The machine was too busy for the stalls to be compared.

## What stands in the way

- **A sample takes about ten times the queue.** On steady links that was 35 ms. Each front-end reads a few dozen samples in such a run, so its hints and connections are probably cold, and its trips many. They were not traced.
- **If writes take over 0.4 s for a reason other than load,** the gate falls to its floor, which for 80 front-ends is now a quarter of what it was.
  That did not happen in one job on 128 machines. Its saves took 1.5 and 1.3 times the limit, with 23% of the waiting at admission and 16% for metadata. Samples' p99 meanwhile was 0.3 and 0.2 s.
