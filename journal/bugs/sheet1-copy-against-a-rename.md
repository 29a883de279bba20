# SHEET1: a copy overwrote a newer version of its source, which had been renamed onto its target

A lead that had been found by reading, and was then shown in virtual time.

**How it showed.** A copy of `f` onto `g` read `f`. A new `f` was put, and renamed to `g`. The copy then committed, and the new bytes were nowhere, although every request had been acked.
A hard link, a copy followed by a delete, or the rename of a directory did the same.

**Cause.** A copy checked its source again only if it replaced the very inode that it had read, or a symbolic link.

**Fix** (`fs/object_copy.go`). A copy notes the inode and ctime under its target before it reads its source. If they differ at the commit, the source must be as it was read, or the copy starts again.
A target that has not changed since before the read cannot hold anything that the source came to hold after it.

To ask how the new target got there would spare some repetitions. But S3 has no rename, so its clients move a key by a copy and a delete, which looks like any other put.

**Test.** `internal/fs`: `ACopyUndoesNoNewerSourceThatHasReachedItsTarget`. All four of its cases fail without the fix.

**Cost.** One more round trip for each CopyObject, with warm hints. If a source and its target both change during every attempt, the copy gets `503 SlowDown`. No format changes.

**A copy that started again could be refused for its own stamp.** The attempt that found the source changed left a trace, and each attempt is dated afresh. The pair of `WRITE at the end` and `CopyObject onto itself`, in `test/stale`, showed that.
That attempt is no answer to the client, so it now leaves none.
