# KERN3: with `dir-cache`, `mv` and `sed -i` read a renamed directory's file, and then destroyed its successor's. It came with the fix of WEEK2

**Found by** a tester of the fixes, by reading, before any release had it.

**Cause.** A change checked its path, and an open for reading mostly did not. So the two halves of one program went to different files.

**Fix.** Every open checks its path, unless the mount is read-only.

**Price.** One more request for each open for reading, with `dir-cache` or `cache`.

**Test.** `AProgramThatLoadsAndSavesByACachedPathGetsTheNewFile`.
