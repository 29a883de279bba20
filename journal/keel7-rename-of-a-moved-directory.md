# KEEL7: a mount cannot rename a directory that another machine has moved

**How it showed.** One mount made `a/r`, and another moved it to `b/r`. On the first, `rename("b/r", "c/r")` gave ESTALE at every try, until a `stat` of `b/r`. 7fcd523 has it too. Found by a tester of the fixes.

**Cause,** inferred and not traced. The kernel still has the entry `a/r`. A lookup moves such an entry to the new name, but cannot while a rename between directories holds the kernel's lock on renames.

**Still open.** No fix was tried. A lookup that finds a known directory under another parent could have the old entry invalidated. It must not wait for that, since the rename may hold the old parent's lock.

**Test.** `test/mount`: `ADirectoryThatAnotherMachineHasMovedCanBeMovedOn`, which is expected to fail.
