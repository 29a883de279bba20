# KERN2: the unlock of an unrelated file lost bytes that were being read into a mapping. It came with the fix of LIMIT8

**Found by** a tester of the fixes, before any release had it. A child logged under `flock`, and 28 of its parent's 120 files were wrong.

**Cause.** To have pages written back, the unlock dropped them. That is one more way into GUEST6.

**Fix.** The mount opens the file under its secret name, and closes it. The kernel then writes the pages back, and keeps them.

**Test.** `TheUnlockOfAnotherFileSavesAMappedPageAndKeepsIt`.

**Left.** A mount that cannot open the file, as when it has been detached, still drops them.
