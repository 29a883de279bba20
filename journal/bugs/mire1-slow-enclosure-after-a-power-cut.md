# MIRE1: requests wait for a slow enclosure after a power cut

It is [fixed](#the-fix). Seed 12045001506 of the simulation found it, at c342917a. Seeds 12077000008 and 12077001608 fail in the same way at 0ddf10a4.

**How it shows.** The link of one enclosure of four is throttled to 256 KiB/s. The power is cut, one of that enclosure's drives rots, and a drive elsewhere is rolled back.
The restart ends the enclosure's avoidance, and three seconds later it is avoided again. From then on no client has an answer for 90 to 95 s, while the map changes five times.
Each request then ends rightly. The simulation allows 90 s. In the other two seeds both damaged drives are elsewhere.

The run also reports a history with no legal order. That follows from the first failure: the client of `put 29` had stopped, so the put is not in the record, but a later get rightly reads it.

## Cause

This is from the first seed's maps and goroutines, and a count of the bytes on that link.

1. After a power cut every member of a group is Suspect, and the absentees on the slow enclosure are taken back.
2. Only a Full member can stand in for another (rule 3 of `cluster/plan_absent.go`), since the other two may be old disks.
   So avoiding the enclosure again releases none of its members. Six groups of 18 need that link for each page, until they have been verified over it. That much is right.
3. The upkeep shares that link, and takes most of it. The queue is 7 to 12 s long for a minute, and a request crosses it several times. The groups' own verification waits in it too.

| Sent to the link from 16 s to 106 s | MB |
|---|---|
| The stripes' rebuild, which reads strips, 512 KiB at a time | 15.7 |
| Three reads of 1 MiB of the Fast space | 3.1 |
| Trials of the enclosure | 2.2 |
| Urgent swaps: heartbeats and the map | 1.4 |
| Pages | 1.0 |

## What was tried

Both changes apply only while some group has an avoided member and no Full one elsewhere.

The sample is the 101 seeds from 12046000000 to 12046000400 that cut the power, with `slowDown` changed always to throttle.
Each was run once for each row, with `-exact=false`, so which seeds fail differs from run to run.

| | Mean of each seed's longest wait | Seeds that wait 30 s or more | Seeds that fail |
|---|---|---|---|
| No change | 27 s | 34 | 6 |
| [Put off the segments that are only suspect](mire1-hold.patch) | 21 s | 28 | 1 |
| Put off those that lack strips too | 20 s | 24 | 0 |
| [Mend 16 KiB of each strip at a time](mire1-few-rows.patch), one step in each session | 20 s | 28 | 1 |
| The same with 64 KiB | 22 s | 29 | 1 |

With the first patch, the three seeds above pass, and their longest waits are 23, 37 and 30 s.

**Neither is in the product.** They only narrow the bug, and they slow the return of the data's redundancy just after drives have been damaged.
The first could put a segment off for as long as a group cannot be rebuilt. The second also slows segments that have no strip on the slow enclosure.

With the strips out of the way, the link is still full. In the worst seeds, heartbeats and trials take about as much of it as pages do.
A power cut that damaged nothing still gave a wait of 47 s. One seed with no power cut gave 66 s, which turned out to be [MIRE2](mire2-third-witness-on-a-slow-enclosure.md).

## The fix

The review of 613619b0 found one cause in all eight known seeds, and in 12000000233, which had refused the fix of [JUDGE1](judge1-stopwatch-overcharges.md).
Work was sent to the slow link without regard to what that still owed. Reads of strips were 40 to 68% of its bytes, and a trial's second round filled it for 7.5 s.

- A mender verifies the other strips first. It reads avoided ones in steps of at most about 250 ms, and rests between them (`stripe/upkeep_mend_slow.go`).
  It never rests while the segment is short of redundancy.
- A trial sizes each round by the rate of the one before, and rests after an avoided enclosure has failed one.

The review forced a throttle and a power cut into every round of 300 seeds. 16 failed before, and none with its trial of this fix. The mean of the longest waits fell from 29 s to 12 s.
Keeping the avoidance over a restart gained nothing.

**Price.** Strips in an avoided enclosure stay unverified for longer after a restart, and the scrub skips them until it is used again.

**Tests.** `TestASlowEnclosureAfterAPowerCutKeepsNobodyWaiting` now forces both faults, from seed 12500000000 on, since any change moves one seed's story.
`TestARebuildOverASlowLinkNeverRests` and `TestAScrubLeavesASlowLinkAlone` are in `stripe`.

**What is left.** After a power cut two members of a group may be old disks, so the third must be heard, however slow. At 64 KiB/s, 8 of 48 forced seeds still waited 90 s in the review's trial.
