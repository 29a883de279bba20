# MOOR4: an append fails with EIO when a front-end of an earlier build is lost

**How it showed.** New mounts appended to files of their own, through front-ends of 4766841 that were killed and paused in turn. Of about 4,100 appends, 8 failed with EIO, and none of those had been stored.
Found by the tester of the fix for [MOUNT1](mount1-stale-append.md), which caused it.

With one old front-end among three, and three mounts to each file, 793 of 2,475 acked appends were overwritten. That is MOUNT1 itself, which an old front-end cannot prevent. With none, all of about 15,000 were stored once.

**Cause.** Every append first asks the front-end to choose its offset. If that copy has no answer, and the next front-end refuses, the mount cannot tell whether the first was new enough to carry it out.

**Fix.** The mount asks whether a front-end is new enough, by a call that only such builds answer, and trusts that for a second (`internal/mount/pool/append.go`). Appends go to the new ones. If there is none, an append is a plain write from its first copy on.
One that a new front-end has left unanswered waits for a new one.

A new front-end refuses too, until `write-receipts` is enabled. It now reads the cluster's map first. So its refusal shows that no earlier copy was carried out, and the mount goes on with a plain write.

**Tests.** `internal/mount/writebehind`: `AnAppendOutlivesTheLossOfAFrontendDuringAnUpgrade` and `AnAppendKeepsToTheOnlyNewFrontend`. No test holds a front-end's map back.
The cases above were run again on real mounts, once each, while front-ends were killed and paused:

| Cluster | Before | After |
|---|---|---|
| Three front-ends of 4766841 | 10 failed | none of 7,802 |
| One of those and two new ones, with shared files | 19 failed, and 164 were overwritten | none of 4,639 |
| Three new ones, on a cluster of 7fcd523 | 7 failed | none of 4,642 |

**Cost.** A mount that appends makes one more call a second. While only some front-ends are new, they take all the appends. Until `write-receipts` is enabled each append also waits for a read of the map.
If the only new front-end is lost for good, an append that it had waits 110 s before it fails. Without any new one, or without that feature, appends that overlap on two machines still need a lock.
