# Priority for all but bulk, and the choice of a server

2027-01-08. In use.

Everything on the fabric but stripes and long reads carries a DSCP mark. Long transfers go through whichever of an enclosure's servers is likely to end them first, and a server that crawls is given up.

## The problem

On separate machines, samples waited for 4 to 5 s during a checkpoint. Loopback never showed that, so `test/shaped` now puts each node behind a switch with links of 30 MB/s.
There a sample makes three trips in a row, and each waits in the same port as the checkpoint. Separate connections cannot help inside a switch.

## The mark

- **Who marks.** A front-end marks a socket before it connects, and a server marks its listener, so handshakes pass too. The end that sends bulk then takes its mark off.
  The other direction keeps it, so acknowledgements and requests never wait behind bulk. The wire gained only one value of a byte that earlier servers ignore.
- **What a sample is.** The reader says so (`Op.IsSample`). Going by an Op's size was rejected without a trial: a read of 1 MiB begins and ends in short pieces of strips, so part of every restore would have had priority.
- **The bound.** One path has at most 4 MiB of samples marked, and the rest go as bulk. That bounds the marked queue, but no sender can keep a strict priority from starving bulk. So the manual asks for a weighted queue.

The link's window used to rest after each write that met a queue, to keep that queue short for small requests. With the mark that only idles the link. So it now rests only if the
connection for small requests meets a queue too, which tells it whether the switches honour the mark. With four front-ends and steady links, no rests gave 85% of the links against 84%, and kept them 100% busy against 97%.

Where the mark is ignored, [a deeper pipeline](stragglers.md) made samples slower: on uneven links their p99 went from 795 to 1,376 ms. Two causes were found.
A rest was at most 200 ms, where a slow link needed 400. And a write's share of the window lapsed after 400 ms, which sent another into the same queue.
With rests of up to 600 ms, and a later lapse on a congested link, it was 983 ms. Resting for five times the queue's excess, in place of three, left steady links a tenth idle, so it is four. These are single runs, on busy cores.

## The choice of a server

Long transfers alternated between the two servers. With one throttled to 2.5 MB/s in mid-checkpoint, on four busy cores:

| | Checkpoint | Stall, s | With a frozen server | Restore, s | With a frozen one |
|---|---|---|---|---|---|
| In turn | 512 MiB | 4.61 | 1.53 | 20.8 | 0.74 |
| By backlog, weighed by the last transfer's time | 512 MiB | 1.65 | 1.07 | 2.89 | 0.53 |
| **...and a server that crawls is given up** | 1 GiB | 1.91, 3.28, 2.77 | 2.93, 2.59 | 1.05, 1.18, 1.48 | 1.56, 1.06 |

Backlog alone was not built: the slow server would get another transfer whenever it had finished one. Weighing cures that, but what it had been given before anyone knew still took seconds.
So after 150 ms both servers get a burst of pings, which wait for no drive. If only the other is quick, the path is closed, and its transfers are sent again.
In an overload of twelve front-ends on four cores, that made 55 and 89 needless trials in a run, and no failover.

A wrong guess: one counter took turns for all kinds of transfer. A client that wrote and read in turn then sent every write through one server, and an existing test noticed.

## Long reads beside a checkpoint

One front-end on 12 cores was offered 5 GB/s of reads while it saved. They fell behind by 300 ms. We expected memory to be the limit, but `--memory 2GiB` gave 1.84 GB/s and 506 ms, against 2.01 and 299.
The front-end was using 10.3 of its cores. And the turnstile of long reads sizes itself by a delay that it had measured before the checkpoint began. It now allows its whole 20 ms while there are long writes.

That gained nothing that could be told from noise, as the table shows. The front-end must spend less on each byte.

## All of it together

b52cb85 against this and [stragglers](stragglers.md), in turn on 32 quiet cores. The steady and uneven runs went side by side, on 16 cores each. b52cb85 marks nothing, so it has one column.

| | b52cb85 | Now, mark honoured | Now, mark ignored |
|---|---|---|---|
| Steady links: MB/s, of 660 | 549, 566, 569 | 569, 577, 568 | 560, 569, 561 |
| ...samples' p99 while saving, ms | 1,671, 1,327, 1,548 | 281, 285, 251 | **1,876, 1,745, 1,663** |
| ...while restoring | 2,933, 2,720, 3,064 | 66, 55, 61 | 1,884, 1,942, 1,794 |
| Uneven links: MB/s | 282, 306, 305 | 472, 440, 451 | 388, 371, 383 |
| ...samples' p99 while saving, ms | 3,228, 4,260, 4,391 | 299, 252, 81 | 3,621, 4,194, 3,949 |
| ...while restoring | 3,228, 3,637, 3,211 | 57, 44, 44 | 1,532, 2,097, 1,630 |
| One front-end beside reads, on loopback: MB/s | 1,901, 1,971, 1,995 | 1,934, 2,090, 2,134 | |
| ...those reads' p99, ms | 440, 485, 375 | 406, 234, 328 | |

Where the mark is ignored on steady links, samples are an eighth slower than they were.

With all 32 cores to itself, an earlier build gave 89% and a p99 of 53 ms on steady links, and 71% and 139 ms on uneven ones, in one run each. The samples' median is about 10 ms either way.
So the longer p99 may be a want of CPU as the checkpoint begins. But that build also lacked the trials of slow enclosures, which read 12 MB each with priority, and taller stripes. These causes were not told apart.
