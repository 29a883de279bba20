# Restores from the quickest strips

2027-01-10. In use. It needs no new format.

While enclosures are uneven, each write of 1 MiB gets a *flat* stripe of its own. Its reader wants all of that stripe, and so takes the quickest k of its k+2 strips for 3% more fetched.
`internal/stripe/layout.go` has the layout, and `quickest.go` the choice.

## The problem

[Columns](columns.md) cured writes, and left restores at 26 to 41% of ragged links. On [128 machines](../runs/columns-at-the-whole-size.md) one enclosure caused 33 to 83% of the waits for a last answer.
Every file lies on every enclosure, so each reader soon has all its requests waiting at the slowest one.

## The roofline

The sum of the links is no roofline, since a byte is only in certain places. Ragged links are 16 at the full rate, five at 60% and three at 25%, or 19.75 in all. These hold while no link changes.

| A reader that may | Ragged | One link at a quarter |
|---|---|---|
| Read only its own strips | 24 × 0.25, or 30% | 26% |
| Decode tall stripes, with 15% more fetched | The same: going round one slow link needs another | 31% |
| Leave out any two strips of 24, for nothing | 70% | 99% |
| ...of stripes that skipped the links which are still slow | Nearly all | |
| ...that skipped five which are now quick | 54% | |

For the third row, let a stripe take the time T of so many strips. The links then give 16 + 5 × 0.6 T + 3 × 0.25 T strips, which must be 22. So T is 1.6, and the rate is 13.75.
Short runs can pass these, since the slow links move and readers run ahead.

## The options

| Option | Verdict |
|---|---|
| Turns for each enclosure, or deeper read-ahead | Not built. Both are bound by the first row, once a shard is far longer than its reader's window |
| Read whole tall stripes ahead, into a cache | Not built. A stripe has 1 MiB each of about ten files, whose readers come through other front-ends at other times |
| Lay a stripe's bytes row by row | Not built. It needs no padding, but a new format, and a read of 150 KB would touch 22 strips |
| **Many flat stripes in one batch** | Chosen. They share a mask and have consecutive rows, so each drive still gets one write. Their Refs are ordinary ones, and a read of 150 KB touches four strips |

A flat stripe is padded by 3% at 22+2, and by 1.5 to 6.5% with masks. Its read is 22 messages, where a tall one's is about four. Each has a back-reference of its own.
So stripes are flat only while they skip one enclosure or more on average. The holes then cost more than the padding, and have the segment repacked into tall stripes after an hour.

The choice of strips uses the estimate that writes have: the session's bytes on their way from an enclosure, times what a byte last took.
Any other read may decode too, if it gains four times and 50 ms, by estimates of [at most four times what has been seen](quick-ci.md#the-race-suite). All of them draw on one allowance of 12% of the bytes served, and long reads leave half of what is saved to samples.

## What each part gains

The command is that of [columns](columns.md#what-it-gains), with 8 front-ends. Each figure is one run, on five cores of a busy machine.

| Ragged, seed 1 | Restore | More fetched | Samples' p99 meanwhile, s |
|---|---|---|---|
| Before | 39% | | 4.4 |
| Flat stripes alone | 38% | | 2.9 |
| Decoding alone | 44% | 7% | 3.3 |
| **Both** | 75% | 3% | 0.8 |

These are of the final build, on 32 cores that others were using too. [The queues](queues-of-a-crowd.md) had been shortened as well.

| Ragged, with the mark ignored | Restore | Before | More fetched | Samples' p99 meanwhile, s | Save | More space |
|---|---|---|---|---|---|---|
| NFS, three seeds | 76, 58, 63% | 41, 26, 33% | 5, 9, 7% | 0.34, 0.37, 0.27 | 76, 77, 82% | 31% |
| S3, seed 1 | 77% | 35% | 6% | 0.28 | 81% | 30% |
| 25 mounts, seed 1 | 74% | 36% | 6% | 0.52 | 75% | 30% |
| NFS, 16 front-ends, two seeds | 75, 61% | | 5, 7% | 0.71, 0.60 | 81, 83% | 30% |
| ...32, seed 1 | 70% | 39% | 6% | 1.4 | 80% | 30% |
| Steady links, NFS | 86% | 86% | 3% | 0.20 | 89% | 3% |

Stripes took 24% more space before, and 1% on steady links. On quiet cores those saves got 82 to 85%, and on these about 76%, so the padding may cost them a few points.

About a fifth of those bytes are in tall stripes: the first second of the first checkpoint, and the ends of its files. The links are 95% full until only those are left, and they make the tail.
A front-end remembers the unevenness, so later checkpoints are flat from their start.

**What is not cured** is an enclosure that turns slow only after a save on even links. With 16 front-ends and one link of 15 MB/s at a quarter, the restore got 21 to 25%, where it had got 13%.
When that link was slow during the save too, 8 front-ends got 82 to 88%, where they had got 78%. Flat stripes for every checkpoint would close the gap, but steady links would then pay 3% of space, and their restores a fifth more CPU or so.

Having prefetched samples decode too showed no gain on shaped links: their p99 was 0.54 s with it, and 0.44 without. Each front-end there reads too few samples to know which link is slow.

## On 128 machines

This is one job of two rounds over NFS, on e40bc933, which has other changes too. Restores took 1.5 and 1.4 times the limit, where they had taken 1.7 to 4.1.
Of the bytes written, 59% were flat, 8.6% were holes and 3.0% padding. Reads fetched 5.3% more than they served. The enclosure that caused the most waits for a last answer had 25 and 28% of them, against 33 to 83%.
Samples' p99 in those restores was 1.2 and 1.0 s, against 2.2 to 7.3. What they still waited for is not known.

## What went wrong

- A read at first decoded only if that made *it* quicker. With three equally slow links it never does, so all three stayed overloaded, and in virtual time the restore got 24%. Now it decodes if its own strips are far behind the median one.
- That test first had links of 2 MiB/s, and measured the heartbeats at the three witnesses.
- A tester found that a read which met rot in a strip that it did not want told nobody. It now asks for a repair.

## An independent check

It used a build that skips columns at random and takes every other detour, under aligned writes of 1 MiB. Twelve power cuts on ext4, and then two emptied drives, left none of 62,393 operations wrong.
Nor were any of 24,559 during growth from 4 to 9 enclosures, with frozen and killed front-ends, a stuttering enclosure, rot on two drives, a drain, and two drives emptied twice. Every doubled strip was parted.
