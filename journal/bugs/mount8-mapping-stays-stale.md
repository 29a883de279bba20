# MOUNT8: a mapping stayed stale after `stat`, if the file's size and mtime were as before

**How it showed.** Another machine overwrote a file and set its mtime back, as `rsync -t --inplace` does. After `stat` and `fstat` the mapping still held the old bytes. Found by the review of 7fcd523.

**Cause.** Only the kernel dropped pages at a `stat`, and it compares the size and the mtime, not the ctime.

**Fix.** Before it answers a `stat` of an open file whose ctime has moved, the mount drops the pages itself. A first fix did so only if the reply had no other news, since the kernel then ignores the reply.
Now [nothing depends on that reply](app1-kernel-ignores-a-stat.md), so a new mode, owner or link count makes no difference.

**Tests.** `test/mount`: `AMappingIsCurrentAfterAStat` and `AMappingIsCurrentAfterAStatThatFindsANewMode`.

**Cost.** A `chmod`, a `link` or a `rename` of a file now costs its cached pages too.
