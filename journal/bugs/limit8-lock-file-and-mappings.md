# LIMIT8: a lock file neither flushed nor fenced a mapped file beside it

**Found by** the review of 613619b0.

**How it showed.** Two mounts added to a mapped counter in turn, under `flock` of another file. It reached 20 of 40. A holder that had lost its lock also stored over its successor's bytes, and its `msync` succeeded.

**Cause.** An unlock collected only the pages of the locked file, and a page has no thread by which to find its locks.

**Fix.** The table of locks knows which processes have opened files for reading and writing. The pages of those that a holder, its ancestors, or with `flock` its descendants, have opened go under its lease.
Its unlock has them stored, and recalls other mounts' map leases.

**Price.** Each exclusive unlock opens and closes those files: see [KERN2](kern2-unlock-drops-pages.md). Another program that maps the same file on that mount gets EIO too if the lock is lost.

**Tests.** `ALockFileCoversAMappedFileBesideIt` and `AHolderWhoseLockIsBrokenCannotStoreIntoAFileBesideIt`.

**Left.** A mapping is not covered if it was passed on in another way, as by a parent that has since ended.

**Marked test of what is left.** `TestALockFileCoversAMappingFromAParentThatHasEnded` in `test/mount`.
