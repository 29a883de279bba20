# MOOR4: an append fails with EIO when a front-end of an earlier build is lost

**How it showed.** New mounts appended to files of their own, through front-ends of 4766841 that were killed and paused in turn. Of about 4,100 appends, 8 failed with EIO, and none of those had been stored.
Found by the tester of the fix for [MOUNT1](mount1-stale-append.md), which caused it.

With one old front-end among three, and three mounts to each file, 793 of 2,475 acked appends were overwritten. That is MOUNT1 itself, which an old front-end cannot prevent. With none, all of about 15,000 were stored once.

**Cause.** Every append first asks the front-end to choose its offset. If that copy has no answer, and the next front-end refuses, the mount cannot tell whether the first was new enough to carry it out.

**Still open.** No fix has been tried. The mount could learn each front-end's build when it probes it, and send an old one only plain writes. To remember a refusal is not enough, since a new front-end refuses too until `write-receipts` is enabled.

**Test.** `internal/mount/writebehind`: `AnAppendOutlivesTheLossOfAnOldFrontend`, marked as expected to fail.
