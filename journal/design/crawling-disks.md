# A disk that crawls

2027-01-10. In use, with the feature `hung-drives`.

An enclosure is avoided after two seconds in which its syncs are slow while it answers at once from memory. `internal/cluster/slow_syncs.go` has the rule.

## The problem

On 128 machines, two rounds of nine took 24 s, where the others took 12 to 19. One enclosure's disk had turned slow, and for 7 s hardly anything moved. Stripes skip such an enclosure, but a page needs all three copies.

`slowdown disk-crawls` shows the same, by holding each sync of one enclosure for 0.8 s. Its drives were [found hung](hung-drives.md), and were back 0.6 s later, since the sync had ended. They had then earned patience, and were not reported again.
[The judge](a-still-map.md) did not convict in the 15 s that followed. By reading, it has three weaknesses here, and we did not find out which of them counted on machines.

- It needs 8 s of failed trials, and one that finds every drive hung counts as a pass.
- It tries one suspect at a time, and rests for up to 10 s after each that is only busy.
- A suspect that is late with transfers, and busy, passes without its syncs being tried.

## The options

| Option | Verdict |
|---|---|
| Smaller rounds of Bulk while commits are slow | Not built. It helps only if Shoal's own writes are what the sync waits for |
| Keep reporting the drive as hung for a while, and longer at each relapse | Not built. A silent drive's strips do not count, and after 30 s they are rebuilt. Avoidance has a hold-down already |
| A quicker judge for everything | That is 25d8cf4e's, which avoided healthy enclosures 15 times in 12 minutes |
| **A second, small trial, of syncs alone** | Chosen. It costs a swap for each drive of a suspect, twice a second from each of two judges |

A full link or a starved host delays an answer from memory as much as a sync, and disks that pause together delay the fellows' syncs. So a sync counts only if it has taken 0.5 s, and eight times as long as both of those.
The slowest drive decides, since pages wait for that. So one crawling drive has its whole enclosure avoided.
It must pass this trial to return, too. At first it needed only the judge's, which goes by the quickest drive, so it came back after each hold-down and stalled the writers again.

## What each part gains

In virtual time, 48 writers saved four checkpoints of 0.08 s in a row over 8 enclosures.

| Seconds added | Syncs of 0.7 s | Syncs of 5 s |
|---|---|---|
| Before | 9.2 to 10.3 | 9.3 to 14.2 |
| The small trial | 2.8 to 4.5 | 2.4 to 2.7, but 7.3 to 12.3 in three runs of eight |
| ...and sessions follow their latest write | 2.5 to 3.7 | 2.3 to 2.6, but 7.2 to 7.4 in six of fifteen |
| **...and send nothing that was meant for it before it was avoided** | | 2.2 to 2.5, in forty runs |

A session times only a sample of its Ops. If that was a read, and then all its writers waited for the disk, it suspected nobody until the sync had ended.
And a claim that had chosen its drives under the old map went on over the new link. Hung drives had had the same flaw.

On real processes, each one run on four busy cores:

    slowdown -flags '--rounds 2 --size 320MiB' disk-crawls disk-nearly-hangs

| Stall, s, and the round before | Before | Now |
|---|---|---|
| Syncs of 0.8 s | 15.3 (1.1) | **4.1** (0.8) |
| Syncs of 3 s, which count as a hang for as long as this checkpoint lasts | 1.5 (1.0) | 1.6 (0.9) |

## What stands in the way

**It still adds about 3 s, where the aim is 1.** A shorter trial would take a disk's hiccup for a crawl, and each avoidance copies metadata. Only pages that could do without their slowest copy would remove the rest.

- Syncs of under 0.5 s are left to the judge.
- The small trial gives no enclosure the place of one that is avoided already.
- Of four enclosures, two that crawl are each other's excuse, and neither is avoided. With fewer than 24 there is a place for only one in any case. That is CRAWL1.
- An idle disk may pass the trials for its return, and crawl again under load. Each relapse then costs those 3 s, at intervals that double.
