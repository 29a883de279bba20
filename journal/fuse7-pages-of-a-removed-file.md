# FUSE7: the mount emptied the mapping of a file that had been removed elsewhere

**How it showed.** A program had a library mapped and resident. Another machine, which had it open too, removed it. Once the file had gone, the program got SIGBUS. Found by the tester of the fix.

**Cause.** USER5's check of open files drops the pages for any new ctime, and a removal makes one.

**Fix.** The check leaves a file alone that has no links, and the size and mtime that the kernel knows.

**What remains.** A `touch`, `chmod` or `link` still drops the pages, since it cannot be told from a write whose mtime was set back. SIGBUS for a file that others remove is a limit in docs/mount.md.

**Test.** `test/mount`: `AProgramKeepsItsMappedPagesWhenTheFileIsRemovedElsewhere`.

**Cost.** A file that is overwritten with its size and mtime kept, and removed before the next check, keeps its old pages until a `stat`.
