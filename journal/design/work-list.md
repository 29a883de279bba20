# Upkeep follows change

*2027-01-09, and in use since 2027-01-10, under the feature `work-lists`.*

Sessions list the leaves in which they leave garbage, and those are swept when it can go. The sweep of all pages stays, for rot and for whatever the list misses.

## The problem

A pass over the pages of 40 billion files takes 9 hours, or 36 under load. Tombstones, receipts, emptied leaves, orphans and expired trash all wait for it.
So a trash of one hour holds a checkpoint's bytes for a day.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Mark a zone before changing it, as [usage](usage.md) does | Exact after a death. But each scattered delete would wait for a mark, and a zone is hundreds of leaves |
| A record in each transaction, as for [lingering files](lingering-files.md) | Exact, but six more Ops for every write, rename and delete into a trash |
| A list in memory | A restart would lose two minutes of changes, and the whole of a trash |
| **A list in memory, saved every 10 s, and worked out again after a death** | No request waits or sends more. A death loses at most 10 s, and no bytes |

The list is only a hint. Its visitor is `Sweep` itself, so there is no new rule for what may be freed, and none that could miss a snapshot, a pin, a hold or the trash.

**One inspector lists the keys,** in every transaction, so no operation can forget to. A create of an empty file lists nothing.

**The list is ordered by time, and not by session.** Each period of 10 s has one owner. With a queue for each session, 80 front-ends would each have read all 1,024 lanes after a checkpoint's deletion.

**After a death,** the queue of lingering files is durable. An inode in a trash lies in a zone that the ledger has marked. Orphans are among the session's latest numbers, which it saves.

**Found on the way.** The reaper read every lingering inode each 5 s from the tenth second on, in case a hold had lapsed: about ten reads for each delete. A hold now adds a record of its own, and other inodes are read once.

**A wrong guess:** that one visit is enough. A dead session's tombstone may still be an intent, which `Tidy` resolves but does not show. The test with a trash found that.

## What changed when it was taken into use

The review of 25d8cf4e had found that every front-end read the emptied leaves of all the queues of lingering files every 5 s: 2,679 pages a second after 400,000 deletes, and 5 million at size.

- **The reaper merges the leaves that it has emptied,** at once. That needs no feature. By itself it took the review's 630 reads a second, after 100,000 deletes, to 41.
- **A front-end looks for inherited queues only between those of live front-ends.** So it reads nothing of theirs, even while they are full.
- **A lingering inode no longer keeps its last name.** That was to find a dead session's tombstones. But [those must now stay for a day](../bugs/limit3-resend-after-a-long-cut.md), and the name made every delete write more.
- **A visit lists the next item of a trash again,** so a period that has been lengthened, or that a tool did not know, is followed. The note of an SDK's attempt is listed for its own time, an hour on.
- **The doubt about holds is harmless.** An older front-end's hold has no record of its own, so its lapse is noticed up to a minute late, and the file stays that much longer.

On real processes, four front-ends on three busy cores, with the sweep put off for ten hours. These are single runs.

| 400,000 files made and deleted | Page reads a second | Leaves of inodes and lanes |
|---|---|---|
| Before | 23 | about 70 |
| 85 s after, while the reapers and the list are at work | 7,614 | 16,049 |
| 220 s after | **31** | 149 |
| The same with 16 front-ends, where the review had 8,854 | 117 | 315 |

A soak of 142 checkpoints at 78% full, with the sweep put off, levelled off at 1,500 to 1,900 pages. No answer was wrong, and fsck was clean.

**Not solved:** a directory that has only just been emptied lists in 3 s for 400,000 names, as before, since its tombstones must stay for two minutes. After that it costs what a new one does.
And a leaf is visited once for each period in which it had a delete, so a long storm in one directory visits each several times.

## Left to the sweep

- A dead session's last 10 s of tombstones, receipts and versions, and the cells of its unfinished splits.
- The trash of a project whose period has been shortened, or that a restore was holding.
- The traces of refusals, abandoned uploads, and sparse inner nodes.
- The claims of an ended session's older inodes. A number below which all are named would spare those, but would have to be kept for every session that there has ever been.

When a deleter dies in a project, whole zones of 16,384 inodes are read, as the ledger has always done. So the cost of scattered deletes then grows with the namespace, until each has a zone to itself.
