# A diff that costs what has changed

2027-01-10. Built, as the feature `change-marks`. `internal/fs/marks` has the invariant, and [the manual](../../docs/snapshots.md#what-a-diff-costs) what users get.

**The problem.** The diff walked both snapshots. In the review of 25d8cf4e one change among two million files took 51 s, and one renamed directory 400,000 lines.
Backups rest on it, so a missed change is lost data. But a create may not get a second swap, and a front-end may die at any instruction.

## Where to look

| Option | Verdict |
|---|---|
| The trimmer's notes | Not built. They are hints, and a create leaves no version |
| The ledger's dirty ranges, with a cut for each | Not built. They know only inodes whose usage changes. Entries, chunks and lanes would each need a rule of their own |
| The latest cut in each inner node, as in ZFS | Not built. Parents are only hints in a B-link tree, and every first change would swap a shared page |
| A log record in each change's transaction | Not built. One swap becomes four |
| A durable mark for each lane or leaf, ahead of the change | Not built. A crowd's creates fall on 1,024 lanes, so nearly each would wait for a mark |
| A durable mark for each directory | Not built. One create would have the diff read two million names |
| **A wide mark ahead of the change, narrowed afterwards** | Chosen. The answer never depends on the narrowing |

The commit shows the marker each change, between the read of the leaf and its swap, in the place where versions are made.
A record whose inode lies in the same leaf is judged by that inode's project, which the swap then confirms. So a busy project without snapshots leaves few marks, and slows no other's diff.
Any other record is marked for all projects, and the diff passes over it after one read.

## Finding names

A file's inode had no way back to its name once it had been claimed or renamed.

| Option | Verdict |
|---|---|
| An exact record for each name | Not built. A third record for every file, and a migration |
| Keep the whole name in the inode | Not built. About 30 bytes a file |
| **Keep the directory and the lane, as a hint** | Chosen. About 11 bytes, only in projects, in fields that 25d8cf4e ignores. The entry confirms it |

If the hint and the changes do not account for all of a file's links, the names of the snapshot are walked once. That is the slow case which is left:
old hard links, and files last named by 25d8cf4e. `fs.Changes` goes by inode, and needs that walk only for a changed file that counts for another project.

Only the table shows renames by default. A program that reads `--json` and knows three kinds of change would skip a fourth, and its backup would lack that directory.

## What it gains

`shoal up` in memory and the command, on three cores, with two million files in one directory. Three runs each, just after the snapshot.

| Change | s |
|---|---|
| None | 0.022, 0.026, 0.028 |
| One file created | 0.102, 0.034, 0.029 |
| One written | 0.089, 0.036, 0.029 |
| A thousand written | 0.348, 0.239, 0.249 |
| A subdirectory of 300 files renamed, which is one line | 0.036, 0.045, 0.040 |

The first run waits for the front-ends to narrow their marks. In virtual time, among 6,000 files, one change costs 51 to 77 fabric operations, and the full comparison 16,596.

## What it costs

`TestCheckpointsWithChangeMarks` in `test/crowd`, with `-frontends 20 -pairs 6`: three checkpoints of about half a second on each cluster, and a snapshot before each.
Both sides have the snapshots. One pair can differ by a tenth by chance, so the times are good to a few percent. It has not been run at 80 front-ends.

| | Stall | Operations | Bytes | Lost races |
|---|---|---|---|---|
| The transaction starts again after each mark | +5.0% | +5.5% | +2.5% | +8.6% |
| It only tries its leaf again. From here on, the bill leaves out the making of leaves for marks | +8.0% | +2.3% | +0.1% | +4.5% |
| **Also, marks that are in use are carried over to the next period** | +2.3% | +0.9% | +0.7% | -5.7% |

We had guessed that up to four marks a front-end would not show. They come one after another, at the start, when every writer waits for them: about 40 ms.
A front-end still pays that in a zone that it has left alone for ten minutes. It does not grow with the checkpoint. A cluster without snapshots pays one read for each session and cut.

## Which test notices each rule

They are in `test/projects`. The seeded one holds the diff against the full comparison, and follows `fs.Changes` with a mirror, amid pauses and kills.

| Removed | The test that failed |
|---|---|
| An open mark covers its zone | `DiffsAgreeWithReadingEverything` |
| A record of an unknown project is marked for all | the same |
| An inode is marked whole as it leaves and enters a project | `ADiffHasWhatAFileWentThroughOutsideItsProject`. The seeded test had passed without the mark on entering, which the one on leaving makes up for |

## On real processes

A second reader held the command against `--full`, and against both trees as NFS reads them, with and without `--renames`. Four runs of about a minute gave 322 pairs of snapshots and 23,394 lines, all right.
Each began on 25d8cf4e, with snapshots from before and during the front-ends' upgrade. Then front-ends were killed, and frozen for 3 or 9 s, and middle snapshots were deleted.
Clients wrote, renamed and linked among three projects and a directory in none, beside `project add`, `rm -r`, `clone` and `trash restore`, some of which were killed.
The trees were small, so a command may have done all of its own job. Lifecycle rules and wide directories were not tried. `DeletesAreMarkedWhileMetadataIsFull` comes from that reading.
