# MOOR2: zeros that a mapping stored were dropped after a lookup

**How it showed.** A file was open on one machine, and another extended it. The first opened its name with `O_PATH`, and stored the 64-bit number 7 in the new part through a mapping. `msync` succeeded, but only the first byte was written.
Found by the tester of the fix for APP13, which caused it.

**Cause.** The kernel took the new size from the reply to the lookup, on which the mount does not count. So the mount took all the new pages for padding, where a zero is thought to be the kernel's own.

**Fix.** A lookup does not tell the kernel that an open file has grown. The next `open`, `stat`, lock or check of the open files does, as before.

**Test.** `test/mount`: `ZerosAreStoredAfterALookupOfAFileThatHasGrown`. The case above was run again on real mounts.

**Cost.** None was measured. No format or protocol changes.
