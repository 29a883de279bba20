# KEEL7: a mount cannot rename a directory that another machine has moved

**How it showed.** One mount made `a/r`, and another moved it to `b/r`. On the first, `rename("b/r", "c/r")` gave ESTALE at every try, until a `stat` of `b/r`. 7fcd523 has it too. Found by a tester of the fixes.

**Cause,** inferred and not traced. The kernel still has the entry `a/r`. A lookup moves such an entry to the new name, but cannot while a rename between directories holds the kernel's lock on renames.

**First fix.** The old entry was dropped before such a lookup was answered. But an entry that is in use stays, although it is dropped.

**Fix.** The mount remembers where the kernel has each directory, also from a listing. If a lookup finds one under another parent, and `/proc` shows the caller to be in a rename, the kernel is given a spare id for it (`internal/mount/moved.go`).
It takes that for another directory, and renames it. The next lookup puts the first entry in its place.

**What remained.** A mount that may not trace its caller cannot tell a rename's lookup from any other. To give them all the spare id would let programs open the second entry, and two of them could then hold one `flock` on the directory.

**An attempt that failed.** The kernel tries a call once more after ESTALE, so a build gave the spare id only to a thread's second lookup of a moved directory. All of 10 renames then succeeded.
But the first lookup also fails while any other rename between directories is under way on the mount. With a program that made those without pause, 24 of 30 such directories had two holders of one `flock`.
Without that build, 17 of those 30 calls of `open` got ESTALE, and 18 on a mount that may trace. The refusal is the smaller harm.

## Without tracing

**Fix.** The order of the requests tells what `/proc` did. The kernel checks a directory's rights just before each lookup in it, except in a rename, where it checks both directories first (`internal/mount/renaming.go`).
That needs no privilege, and the lookups on the way to those directories are no longer lent an id.

A mount with `dir-cache` or `cache` sees no checks, and one that cannot see its callers cannot follow them. Those have the old entry dropped, as in the first fix.

**Still open, on those mounts.** An entry that is in use stays, and the rename gets ESTALE until the new path has been looked up. Root's mounts with a cache used to manage it, by tracing.
They also [lend an id](grommet1-same-rename-twice.md) for any renamed inode, and end its use with ESTALE. The kernel hides that only once in a call, and not for a descriptor that was opened with `O_PATH`.

**Tests.** `test/mount`: `AMountThatMayNotTraceCanMoveAMovedDirectoryOn`, `AnOpenDirectoryThatAnotherMachineHasMovedCanBeMovedOn` and `ACachedDirectoryThatAnotherMachineHasMovedCanBeMovedOn`.
`AnOpenCachedDirectoryThatAnotherMachineHasMovedCanBeMovedOn` is expected to fail.

**Cost.** With a cache, a rename back into the old parent waits for 0.2 s.
