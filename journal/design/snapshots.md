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
| When may a live file be cloned from the latest cut? | The pin is written first. Then every record of the range must be older than the cut | Trusting the inode's age. Overwrites need not change the inode, and a new file's chunks follow its inode, so that takes two more rules and a seal |
| Does `diff` report renames? | No: a removal and an addition | Pairing them by inode. A script would then have to apply the list in the right order |

None of the rejected designs was built. They lost on reasoning, not on measurements.

## Traps that were found on the way

All of these were found by reading, before any test ran.

- The trimmer must read pins only after it has finished with the snapshots. A part is held through its upload's inode, which no pin keeps. If that goes between the two reads, an early view of the pins drops pinned bytes.
- The check of a live source must settle its chunks. An undecided change has left its version already, and that may have been trimmed before the pin was written.
- A version whose record is too full to be moved is rewritten as one extent. Its holes must be filled from the parts as its oldest holder sees them, and a pin counts as a holder.

## The mount

Below `.snapshot/NAME` the kernel keeps everything for ever. The name itself is kept by the mount for 400 ms from when it asked, and a deletion waits 500 ms.
