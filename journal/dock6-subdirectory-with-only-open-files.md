# DOCK6: a tree that is restored while a file is open lacks a subdirectory

**How it showed.** A subdirectory that had held only open files did not come back, and the restore reported success. Found by the tester of [the fix for RUN6](run6-hidden-tree-loses-its-path.md), of which it is a remainder.

**Cause.** A restore finds hidden directories only on the way up from what is in the trash.

**Still open.** Left to try: to list each hidden directory that is restored, for others. `ASubdirectoryThatHeldOnlyAnOpenFileIsRestoredWithItsTree` in `test/projects` is expected to fail.
