# KNOWN6: the rename of a directory was refused for as long as its mount was busy

**How it showed.** With no fault, a connection that also copied large files had a RENAME refused 19 times in 32 s, while a key below was put each second. The review of 7fcd523 found it on real processes.

**Cause.** Every call on a connection that is never idle looks old, and so did each repetition.

**Fix.** A front-end remembers the renames that it has refused for their age (`nfs/again.go`). One that comes back is dated from when it is read, unless a fault may have held it. That date counts only for what it moves.
Its two names, and the file that it would replace, are still judged by its arrival. A prototype redated every repeated call, and a repeated WRITE then overwrote much newer bytes (FENCE7).

**Tests.** `test/stale`: `ABusyMountCanRenameADirectoryWhoseKeysKeepChanging`, and `ARepeatedCallAgesLikeAnyOther` as a guard.

**Cost.** The first copy is still refused, which costs Linux 5 s. A repetition that waits unread on a healthy front-end takes with it what was written to its source meanwhile.
