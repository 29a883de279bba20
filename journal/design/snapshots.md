# Snapshots and clones: what is kept, and who frees it

[Cuts](cuts.md) give an instant, and `txn` keeps the value that a record had at one. This entry is about the rest: which versions stay, how clients reach them, and clones.
[The manual](../../docs/snapshots.md) says what users get.

## The problem

A lab could not freeze a corpus, undo an overwrite, or back up one instant, and promoting a checkpoint copied every byte.
An extent belongs to one inode, and the cleaner asks that inode whether bytes are live. Any design had to keep that, or replace the back-references.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides that a version is needed? | One trimmer, after the fact. Writers keep a version for any cut | Writers that know their project's snapshots. Every commit would watch one more record, and a file can change projects |
| How does a deletion find its versions? | Notes by neighbourhood, filed under the newest holder. Notes whose snapshot has gone are the work list | A state `trimming` in the record. It would keep the name taken for as long as the freeing lasts, and orphaned notes need handling anyway |
| What do snapshots use? | One session reads the noted ranges, and rests 50 times as long as that took. The figure is exact, but late | A count of displaced bytes in each inode, charged through the ledger. Every overwrite would need the ledger's mark, and the figure would be only a bound |
| What keeps a project's top from being removed? | The removal scans the snapshots. No attempt outlasts a cut, and the maker checks the top after its cut, so that needs no shared record | A count in the project's record, which changes a format |
| Which directory is `DIR/.snapshot/NAME`? | Another one for each DIR. The handle and the inode numbers depend on DIR too | One identity for each snapshot. A directory would then have two parents, and Linux would move its entry back and forth |
| Does `.snapshot` exist before the first snapshot? | Yes | Showing it only then. Linux would go on believing a cached absence |
| What does a clone pin? | Its source, and each of the source's parts | The source alone. The trimmer would have to find a part's object as of a cut that it does not know yet |
| Who pays for bytes that only a pin holds? | A pin has a range, so the clone of a part holds no more than it shows. A truncated clone goes on counting at the length that it pins | Narrowing the pin at a truncation: a snapshot of the clone may still read the rest. Charging each part for its whole source: a file cut into 1,000 objects would count 1,000 times. Measuring the pinned versions: that reads every source of a cloned tree, again and again |
| When may a live file be cloned from the latest cut? | The pin is written first. Then every record of the range must be older than the cut | Trusting the inode's age. Overwrites need not change the inode, and a new file's chunks follow its inode, so that takes two more rules and a seal |
| Does `diff` report renames? | No: a removal and an addition. [Later](change-marks.md), those of directories | Pairing them by inode. A script would then have to apply the list in the right order |

None of the rejected designs was built. They lost on reasoning, not on measurements.

## Traps that were found on the way

All of these were found by reading, before any test ran.

- The trimmer must read pins only after it has finished with the snapshots. A part is held through its upload's inode, which no pin keeps. If that goes between the two reads, an early view of the pins drops pinned bytes.
- The check of a live source must settle its chunks. An undecided change has left its version already, and that may have been trimmed before the pin was written.
- A version whose record is too full to be moved is rewritten as one extent. Its holes must be filled from the parts as its oldest holder sees them, and a pin counts as a holder.

## The mount

Below `.snapshot/NAME` the kernel keeps everything for ever. The name itself is kept by the mount for 400 ms from when it asked, and a deletion waits 500 ms.

Requests to the cluster, from the front-ends' counters, with default mount options and three front-ends:

| Second run of | Live | Below `PROJECT/.snapshot/NAME` | With the snapshot itself mounted |
|---|---|---|---|
| `import torch` | 16,839 | 1,416 | 0 |
| `cat` of 500 files of 100 KiB | 1,875 | 65 | 0 |

What is left in the middle column is for the live part of the path. Its directories are leased for 20 ms at a time, so that count goes by the clock, and this machine was overloaded.
Before those leases, the `cat` made 4,000 and 1,006 requests. Since [PAUSE1](../bugs/pause1-lease-outlasts-a-hidden-pause.md), the first two columns need `trust-clock` in a virtual machine.

A later run split the count by procedure. Renewals of those leases came at 55 to 61 a second, however long the import took. So 1% needs an import of under 3 s, or longer leases.
Those were not built: every create in the project's top, or in the root, would have to wait one out.

## What a snapshot costs a checkpoint

`scripts/snapshot-load` made a snapshot and deleted the one before about every 2.5 s, during three checkpoints over NFS. The cluster had 80 front-ends and 24 enclosures in memory, on 32 saturated cores.
Each command joins and leaves the cluster, so one round is seven epochs. The runs took turns.

| | Median stall, s | Worst stall, s | Deleting a checkpoint, s |
|---|---|---|---|
| Without snapshots | 3.62, 3.21 | 3.85, 3.33 | 3.46, 3.00 |
| With them | 4.17, 3.90, 3.36 | 4.20, 4.38, 3.82 | 4.65, 4.56, 3.51 |

The first run without snapshots passed its limit of 70 s, and gave no figures: see [LOG14](../bugs/log14-first-run-on-a-new-machine.md). Between neighbouring runs the median stall rose by 5 to 15%, and the worst by 9 to 15%.

`shoal snapshot create` took 0.15 to 2.2 s, and 12 of 56 calls took over a second. The aim was under a second. On an idle cluster of three front-ends it took 0.07 s.
The cost of an epoch on real disks has not been measured.

`shoal clone` took 0.09 s for a file of 300 MiB, and 1.8 s for a tree of 4,433 files.

## Which test notices each rule

Each rule was removed in turn. The tests are in `test/projects`.

| Removed | The test that failed |
|---|---|
| Versions count as live | `ASnapshotKeepsWhatEveryKindOfChangeReplaces` |
| A part goes by its object | the same |
| `Move` changes versions | `TheCleanerMovesWhatASnapshotHoldsOnlyIfThatGainsRoom` |
| An overfull version is rewritten | `ASnapshotsChunkCanBeMovedInManyPieces` |
| A pending snapshot holds everything | `ASnapshotsMakerIsPaused` |
| `Dropped` is raised; the reader looks again | `ASnapshotIsDeletedUnderAReader` |
| Names in several projects count for every project | `ASnapshotHoldsAFileThatCountsForAnotherProject` |
| Other projects are not held; notes are filed | `SnapshotsHoldOnlyWhatTheyShowAndPassItOn` |
| Claims and moves are made in place | `UpkeepAfterARestartMakesNoVersions` |
| A reader finishes no truncation, and waits for no write | `ASnapshotIsMadeInTheMiddleOfAChange` |
| Freed bytes are looked up afresh | `AReaderOfSnapshotsAndClonesFollowsBytesThatHaveMoved` |
| The maker checks the top after its cut | `AProjectAndItsSnapshotsAreNeverParted` |
| Pins hold versions; parts are pinned | `AClonedTreeIsLikeItsSourceAndOutlivesIt` |
| The check after the pins, of either kind | `AClonesMakerIsPaused` |
| That check reads the chunks, and settles them | `AFileIsClonedInTheMiddleOfAnOverwrite` |
| Pins are read after the snapshots | `ATrimmerIsPausedWhileASnapshotIsClonedAndDeleted` |
| The cleaner surveys its victims first | **None.** In a small cluster the audit corrects the count sooner. The rule only saves copying |

Three of these survived at first, and their tests were added or sharpened: moves in place, the fresh lookup, and the reading of chunks.

## An independent test

A tester who had written none of this tried it on real processes: three front-ends over four enclosures, with native mounts, boto3 and Linux 6.1's NFS client.
That found SNAP1 to SNAP5 in [the bugs](../bugs/README.md). These trials found nothing wrong:

| Promise | Trial |
|---|---|
| A snapshot is of one instant, and never changes | 44 snapshots amid 8,686 recorded changes, with kills and freezes: PUTs, uploads, DELETEs that prune, renames of directories, moves out of the project, the trash and restores. `diff` missed no file |
| The same in a busy directory | 48 snapshots amid 48 writers of keys, whose directory's parent was renamed nine times. Front-ends were cut off, wholly and in part, frozen and killed |
| A clone has every acked write, and outlives its source | 109 copies by all four ways, of a sparse file that up to 12 writers on two mounts overwrote, and of its clones and snapshots, with kills and freezes. Some were copies of bytes |
| The cleaner keeps what they hold | The sources were deleted, and the cluster was filled until it refused, four times. The cleaner counted 834 MB. Two drives were then emptied |
| A growing file is copied without holes | 28 snapshots and copies of a file that a mount with `--write-behind` kept extending, with kills and freezes |
| Lost bytes give an error | After three drives were emptied, 702 reads of snapshots and clones were right, and 62 failed |
| A full cluster can delete a snapshot | Metadata was filled until it refused, and files were then changed and removed under a snapshot |
| A name is current | It was deleted and used again 12 times under two mounts, one with `cache=1h`, and once under Linux's client |
| Nothing remains | After the kills and the lost drives, deleting everything left no version and 0 B within two minutes |

CI has since gained clones under kills, freezes and cuts (`test/faults/snapshots`), and a recovery that has lost the maps of several cuts (`test/projects`). Neither found a fault.
Not tried: a session's overflow of versions.
