# When to clean

2027-01-09. In use.

While there is room, cleaning waits until a session's clients have stored nothing in bulk for 30 s, and stops when they begin again. If no lull comes, it takes only
segments that have been unchanged for ten minutes. That time falls to nothing between 75% and 87.5% full, or when a host is full. Segments that die whole are freed as before.

## The problem

On [separate machines](../runs/speed-work-on-machines.md) the cleaner copied 27 GB while clients wrote 104 GB. This run has about the same segments and bytes for each front-end, on five cores:

    test/shaped/run.py --frontends 5 --drive-size 2GiB --link 8 --ignore-mark SHOAL -- --rounds 6 --interval 7s \
        --writers 125 --size 1GiB --small-files 8 --files 300 --shards 4 --shard-size 16MiB --sample-rate 15 --stream-rate 2MiB

Each row is one run. Uneven links add `--swing 0.6 --period 2`, and shared their cores with tests.

| | Cleaned, of the bytes written | Into the enclosures, for each byte saved | Stalls, s: median, worst |
|---|---|---|---|
| Steady links: c12548a0 | 13.9% | 1.33 | 9.5, 12.2 |
| ...with no rests | 1.6% | 1.25 | 9.4, 10.1 |
| ...**waiting for a lull** | 0 | 1.27 | 9.7, 10.2 |
| Uneven links: c12548a0 | 12.5% | 1.41 | 22.1, 24.4 |
| ...**waiting for a lull** | 0 | 1.34 | 22.2, 23.1 |

So the guess was right. A [rest](placement-by-load.md) sets a begun segment aside, and an idle session closes it. `leastWorth` had it copied 20 s later, which was in the next checkpoint.
The bold rows also have the bound below, and a fix of [SPARSE1](../bugs/sparse1-enclosures-that-come-and-go.md), which had nothing to act on: no stripe was given up.

**The median stall did not move.** The worst gained 5% and 16%, in single runs. On the machines the worst NFS round was the first, before anything could be cleaned. So this alone will not meet the gate of 60%.

In virtual time, `TestCheckpointsThatAreSoonDeletedAreNotCopied` writes 70 MiB. The cleaner had copied 81 MiB among those checkpoints, and now copies none.

## The options

- **No rests** would remove the cause, and with it what they gain when a link stays slow.
- **Keeping set-aside segments open** for the next checkpoint was not built. Nobody can free an open segment, and two checkpoints would share each, so that it died by halves.
- **Waiting for a lull** costs only room that nobody needs yet. A lull of 20 s would have ended just as the benchmark's next checkpoint began. Any length has such a period, so a round also stops between two groups of segments.

## What it costs

- Under writes that never pause, the space in use can exceed 1.25 times the data by what has changed in ten minutes. Sparse drives grow by as much.
- A checkpoint that is kept for longer than a lull still has its half-filled segments copied, between checkpoints.
- A session knows only of its own writers. One that has none cleans its share during the others' checkpoint.

## Segments that are set aside piled up

`TestSegmentsThatAreSetAsideDoNotPileUp` had failed once with 0f792bba, which was then held back. That was not the cause: without it, 23 runs of 180 failed, and 3 of 20 under the race detector.
The bound was on the unfilled room of those segments, so any number of nearly full ones could stay open. It is now on their number. None of 120 runs failed, nor of 10 under the race detector.

## What else crosses the links

A build that counted requests by kind sent 3,041 MB for 2,292 MB of files, in two rounds on the uneven links. The least is 24/22, or 2,500 MB.

| | MB | Grows with |
|---|---|---|
| Strips, with parity, padding and 33 MB flushed from the buffer. Rests make stripes narrower | 2,612 | the bytes |
| [Trials](slow-enclosures.md) of suspected enclosures: 20, of 12 MB each | 247 | the time |
| Three copies of small files, about 100 MB, and changes to pages | 154 | the files |
| Heartbeats, probes and requests to read | 28 | the time |

Trials are the largest here, but only because the links are slow. By their pacing they take at most about 100 MB/s of links like the machines', which is under 3%. They were left alone.

## Steady links still miss 85%

Nothing was changed for that gate. The row was run at three eighths of its size, with 6 front-ends and links of 11.25 MB/s, on five cores that were nearly full. The builds took turns.

| | Share of the links | Into the enclosures, for each byte saved |
|---|---|---|
| As it is | 66%, 66% | 1.21, 1.23 |
| No trials | 74%, 79% | 1.16, 1.16 |
| No [earlier rests](when-to-stretch.md) | 71%, 74% | 1.23, 1.21 |
| No rests | 67%, 67% | 1.21, 1.22 |

Trials look like the larger cause: each puts 3 MB on the link for which everybody waits. This size overstates that nearly threefold. The two rows on rests disagree, so they show nothing.
The next thing to try is to hold no trial of an enclosure that writes fast enough to be excused by the capacity that the last trial found. That changes the judge, and needs runs at the whole size.
