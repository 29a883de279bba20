# FUSE7: the mount emptied the mapping of a file that had been removed elsewhere

**How it showed.** A program had a library mapped and resident. Another machine, which had it open too, removed it. Once the file had gone, the program got SIGBUS. Found by the tester of the fix.

**Cause.** USER5's check of open files drops the pages for any new ctime, and a removal makes one.

**Fix.** The check leaves a file alone that has no links, and the size and mtime that the kernel knows.

**What remains.** A `touch`, `chmod` or `link` still drops the pages, since it cannot be told from a write whose mtime was set back.

**Test.** `test/mount`: `AProgramKeepsItsMappedPagesWhenTheFileIsRemovedElsewhere`.

**What that left.** A file that is overwritten with its size and mtime kept, and removed before the next check, keeps its old pages until a `stat`. If nobody holds it open there, it is gone by that check,
and keeps them whatever its size and mtime were. `SendfileSeesTheLastBytesOfAFileThatHasBeenRemoved` shows both.

**What was tried.** Without the fix above, the first case passes and the second still fails, and the program with the library dies again. So it was not undone.

**Why the mount alone could not fix it.** The cluster keeps nothing of a file that has gone, so one that was overwritten in its last second looks just like one that was not. The mount must drop the pages of both or of neither.
To drop them kills every program whose library another machine replaces.

**The second fix.** [The cluster now keeps open files](../design/lingering-files.md). The last bytes can still be read, so dropping pages is safe, and the exception above has gone.
The removal itself leaves the ctime alone, and so drops nothing.
