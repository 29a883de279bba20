# MOUNT8: a mapping stayed stale after `stat`, if the file's size and mtime were as before

**How it showed.** Another machine overwrote a file and set its mtime back, as `rsync -t --inplace` does. After `stat` and `fstat` the mapping still held the old bytes. Found by the review of 7fcd523.

**Cause.** Only the kernel dropped pages at a `stat`, and it compares the size and the mtime, not the ctime.

**Fix.** The mount remembers what it last told the kernel, and drops the pages before it answers a `stat` in which only the ctime has moved. The kernel discards such an answer's attributes, so if an `fstat` also brings a new mode, owner or link count, the pages go at the next one.

**Test.** `test/mount`: `AMappingIsCurrentAfterAStat`.

**Cost.** A `chmod`, a `link` or a `rename` of a file now costs its cached pages too.
