# KIN2: a snapshot kept a moved directory in its export

**Found by** a tester of 613619b0, with a client that makes its own calls.

**How it showed.** A directory was moved out of an export, and its handle went stale. After a PATH call with that handle and one in a snapshot, it worked again for 3 s.

**Cause.** `checkInExport` climbed the tree in the call's realm, and noted the answer in a cache that live calls believe.

**Fix.** It always climbs the live tree, whichever procedure asks. There is no price.

**Test.** `TestASnapshotKeepsNoDirectoryInItsExport` in `internal/nfs`.
