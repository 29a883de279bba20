# Upkeep follows change

*2027-01-09. Built, but not in use: it is [a patch](work-list.patch) to 5c2e9841.*

Sessions list the leaves in which they leave garbage, and those are swept when it can go. The sweep of all pages stays, for rot and for whatever the list misses.

It is held back because it adds a format and frees data, and has run only in virtual time, by its own tests in `test/costs`.
It still needs a run on processes and under the race detector, `test/stale`, the fault tests, a kept cluster, and an attack by somebody else.
One doubt is known: its reaper finds a lapsed hold by a record that older front-ends do not write, and does not ask whether the feature is enabled.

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
| **A list in memory, saved every 10 s, and worked out again after a death** | No request waits or sends more. A death loses at most 10 s, and none of that for deletes of files |

The list is only a hint. Its visitor is `Sweep` itself, so there is no new rule for what may be freed, and none that could miss a snapshot, a pin, a hold or the trash.

**One inspector lists the keys,** in every transaction, so no operation can forget to. A create of an empty file lists nothing.

**The list is ordered by time, and not by session.** Each period of 10 s has one owner. With a queue for each session, 80 front-ends would each have read all 1,024 lanes after a checkpoint's deletion.

**After a death,** a lingering inode still says which name it had, and its queue is durable. An inode in a trash lies in a zone that the ledger has marked. Orphans are among the session's latest numbers, which it saves.

**Found on the way.** The reaper read every lingering inode each 5 s from the tenth second on, in case a hold had lapsed: about ten reads for each delete. A hold now adds a record of its own, and other inodes are read once.

**A wrong guess:** that one visit is enough. A dead session's tombstone may still be an intent, which `Tidy` resolves but does not show. The test with a trash found that.

## Left to the sweep

- A dead session's last 10 s of renames, rmdirs, receipts and versions, and the cells of its unfinished splits.
- The trash of a project whose period has been changed, or that a restore was holding.
- The traces of refusals, abandoned uploads, and sparse inner nodes.
- The claims of an ended session's older inodes. A number below which all are named would spare those, but would have to be kept for every session that there has ever been.

When a deleter dies in a project, whole zones of 16,384 inodes are read, as the ledger has always done. So the cost of scattered deletes then grows with the namespace, until each has a zone to itself.
