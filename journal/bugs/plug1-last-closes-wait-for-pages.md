# PLUG1: programs that closed their lock files together deadlocked the native mount. It came with the fix of LIMIT8

**Found by** the tester of the clients, before any release had it.

**Cause.** The kernel sends at most 64 last closes and write-backs at once. The release of a lock now waits for the pages of other files, and did so before its close was answered. So 64 of them left no room for those pages.

**Fix.** While the mount has any lock, a last close is answered first.

**Test.** `ManyLastClosesOfLockFilesLeaveRoomForThePagesThatTheyAwait`.
