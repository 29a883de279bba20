# When the gate stretches

2027-01-08. [Columns](columns.md) have replaced the condition for stretching, and rests. 25d8cf4e has their code.

The gate of writes stretches for [stragglers](stragglers.md) only while strips meet a queue in the network that small requests pass. There, a link is rested as soon as its backlog is seen to grow.
And a full link that has passed [a trial](slow-enclosures.md) is not tried again while it keeps up its rate.

## The problem

The stretch took uneven links from 46% of their sum to 68%. It lost in three other settings.

| Setting | With it | Without |
|---|---|---|
| 80 over 24 on one machine, [short of CPU](../runs/main-job-after-the-speed-work.md): NFS stalls, s | 4.1 4.4 4.7; 2.9 3.1 3.5 | 3.0 2.8 2.7; 3.3 2.9 2.6 |
| The same on [separate machines](../runs/speed-work-on-machines.md), whose network ignores the mark | 13.4 8.0 11.4 | 11.9 8.1 10.2 |
| Two links at half speed for good: the share of what is left | 57 to 60% | 74% |

## Three causes

**Where the backlog waits.** A straggler only shows that one enclosure is behind. If that is short of CPU, or its switch has one queue, then all metadata waits behind the backlog.
Each writer ends with eight small files, which is over thirty trips in a row. The link's window already asks the kernel how long the packets of its bulk and of its small connections queue.
So each large write now reports whether the first did and the second did not. The gate stretches while 8 of the last 32 strips say so.

**Trials took the slow link's bandwidth.** `test/shaped --slow 2` puts the third setting behind a switch, which nobody had done with trials in the build. At a quarter of the size it gave 25%, against 68% for b52cb85.
A full link stays suspected. Each of two triers rested for eight times what a trial took the *fellows*, so together they used about 40% of a link at half speed, with priority. With suspicions switched off, 29% became 58%.

**Rests came too late.** Three late stripes had each to be sent after the one before had ended. Behind a stretched gate that took most of a short checkpoint.

## The options

Single runs, three side by side on ten cores each. That is too few: the small files at the end were short of CPU, and steady links gave 77% where 16 cores give 86%. All rows have the change to trials.

| Share of the links' sum | Two slow links | Uneven links | Steady |
|---|---|---|---|
| The stretch as it was | 59% | 67% | 77% |
| No stragglers | 75% | | 75% |
| **A stripe also counts as late anew if it took longer than the one before** | 75% | | |
| ...and rests sized by the lateness alone | 78% | 64% | 77% |
| ...and late from 250 ms beyond the median | 76% | | |
| The row before last, with a stretch of at most 3 | 67% | 61% | |

The sizing of rests gained no more than the noise, so it is not in. Earlier rests are twice as many, and each sets a segment aside. So they apply only while the gate stretches.

The change to trials by itself took the quarter-size run from 29% to 39%, in one run each on busy cores. A trial has the same bytes at any size, so that overstates it.

A wrong guess: that any passed trial could be trusted. An enclosure that stutters often passes its first, since one hiccup is forgiven. Four tests failed, and such a pass no longer counts.

With fewer trials, the test of overload had to run three times as long, and then avoided a healthy enclosure in 3 runs of 18. A hiccup had cut its last second's throughput to 0.38 of its fellows', or had come on top of its queue
and made its answer too late. The judge now allows for both: none in 42 runs. That can delay a verdict by the length of one round.

## All of it together

9bb144d took turns with b52cb85 on 32 quiet cores. It also has the day's other work, such as cheaper small files. Shaped runs went in pairs, on 16 cores each. b52cb85 marks nothing, and had one of each.

| | b52cb85 | 9bb144d |
|---|---|---|
| 80 over 24: NFS stalls, s | 3.03 2.83 2.67; 2.90 2.79 2.72; a third run did not finish in 40 s | 2.79 2.62 2.45; 2.67 2.51 2.51; 2.61 2.41 2.44 |
| ...the cluster's CPU-seconds for each | 72 to 80 | 64 to 72 |
| ...enclosures avoided | | none |
| Steady links: the share | 85% | **78, 82, 82%** |
| ...samples' p99 while saving, ms | 659 | 195, 184, 406 |
| ...with the mark ignored | the same | 82, 84, 84%; 393, 473, 1,286 ms |
| Uneven links | 43 to 46% in earlier runs | 63, 67, 63%; 162, 223, 291 ms |
| Two slow links | 81%; 827 ms | 82, 66, 78%; 237, 205, 251 ms |

## What it costs

- Steady links had given 86%, and uneven ones 68%. The earlier rests are the likely cause, since steady links now get about 78 in place of 43. The runs on ten cores showed no such loss on steady links, and nothing else has told it from noise.
- Where switches ignore the mark, uneven links lose the stretch's gain, which was 58% against 46%.
- A queue under 20 ms is not seen, so switches with shallow buffers get no stretch. Nor does a disk that pauses. At the planned rate `--memory` bounds the gate first, so there is little to stretch into.
