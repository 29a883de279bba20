# TIMES1: a write that finished late was acked, and left the file's mtime as it was

**How it showed.** `TestPairs/DeleteObjects/WRITE_unstable` in `test/stale` failed up to one run in three: "has an mtime from before the newer change".
The author of another fix met it. The fix for [KNOWN8](known8-resent-write.md) had caused it.

**Cause.** A write's second step is no longer refused, so it must keep an mtime that a newer request has set. It took any mtime that differed from the ctime for such a one.
But a `chmod`, a link or an unlink between the two steps leaves the times so too.

**Fix.** The inode says whether its mtime has been set. A SETATTR raises the flag, and a write lowers it before it stores its bytes. A late second step keeps the mtime only if the flag is up.

**Test.** `TestALateWriteMovesTheMtimeUnlessThatHasBeenSetSince` in `internal/fs`. The pair above, unchanged, then passed 60 runs of 60.

**Cost.** No new format: the flag is one that only directories used, and earlier builds ignore it in a file. They do not raise it either, so during an upgrade a late write can move an mtime that was set through an old front-end.
