# KEEL7: a mount cannot rename a directory that another machine has moved

**How it showed.** One mount made `a/r`, and another moved it to `b/r`. On the first, `rename("b/r", "c/r")` gave ESTALE at every try, until a `stat` of `b/r`. 7fcd523 has it too. Found by a tester of the fixes.

**Cause,** inferred and not traced. The kernel still has the entry `a/r`. A lookup moves such an entry to the new name, but cannot while a rename between directories holds the kernel's lock on renames.

**First fix.** The old entry was dropped before such a lookup was answered. But an entry that is in use stays, although it is dropped.

**Fix.** The mount remembers where the kernel has each directory, also from a listing. If a lookup finds one under another parent, and `/proc` shows the caller to be in a rename, the kernel is given a spare id for it (`internal/mount/moved.go`).
It takes that for another directory, and renames it. The next lookup puts the first entry in its place.

**What remains.** A mount that may not trace its caller cannot tell a rename's lookup from any other. To give them all the spare id would let programs open the second entry, and two of them could then hold one `flock` on the directory.

**An attempt that failed.** The kernel tries a call once more after ESTALE, so a build gave the spare id only to a thread's second lookup of a moved directory. All of 10 renames then succeeded.
But the first lookup also fails while any other rename between directories is under way on the mount. With a program that made those without pause, 24 of 30 such directories had two holders of one `flock`.
Without that build, 17 of those 30 calls of `open` got ESTALE, and 18 on a mount that may trace. The refusal is the smaller harm.

**Tests.** `test/mount`: `AMovedDirectoryCanBeMovedOn` and `AnOpenDirectoryThatAnotherMachineHasMovedCanBeMovedOn`. `AMountThatMayNotTraceCanMoveAMovedDirectoryOn` is expected to fail.

**Cost.** A rename into or out of such a directory can wait 0.2 s for each of its two names.
