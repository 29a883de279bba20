# When the gate stretches

2027-01-08. In use.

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

## What it costs

- Where switches ignore the mark, uneven links lose the stretch's gain, which was 58% against 46%.
- A queue under 20 ms is not seen, so switches with shallow buffers get no stretch. Nor does a disk that pauses. At the planned rate `--memory` bounds the gate first, so there is little to stretch into.
