# MOUNT14: a lock on byte 2⁶³-2 was taken to reach the end of the file

**How it showed.** Connectathon's lock suite stopped at its test 6.1. Found by the review of 7fcd523.

**Cause.** `lockRequest` was off by one.

**Fix.** Only a lock on the last byte reaches the end.

**Test.** `test/mount`: `TheLastTwoBytesAreLockedApart`. The suite itself was not run again.

**Cost.** None.
