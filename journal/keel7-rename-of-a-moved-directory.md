# KEEL7: a mount cannot rename a directory that another machine has moved

**How it showed.** One mount made `a/r`, and another moved it to `b/r`. On the first, `rename("b/r", "c/r")` gave ESTALE at every try, until a `stat` of `b/r`. 7fcd523 has it too. Found by a tester of the fixes.

**Cause,** inferred and not traced. The kernel still has the entry `a/r`. A lookup moves such an entry to the new name, but cannot while a rename between directories holds the kernel's lock on renames.

**Fix.** The mount remembers where the kernel has each directory. If a lookup finds one under another parent, and `/proc` shows the caller to be in a rename, the old entry is dropped first (`internal/mount/moved.go`).

**What remains.** An entry that is in use stays although it is dropped, and the rename still fails. A new node id for the directory would mend that, but node ids are inode numbers throughout the mount. That was not tried.

**Tests.** `test/mount`: `AMovedDirectoryCanBeMovedOn`. `AnOpenDirectoryThatAnotherMachineHasMovedCanBeMovedOn` is expected to fail.

**Cost.** A rename back into the old parent waits 0.2 s, and can fail once if the mount is very slow. Whatever is mounted below the old entry is detached, as a lookup of the old name would have done.
