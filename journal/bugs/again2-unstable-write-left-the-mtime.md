# AGAIN2: an unstable write that was sent again could leave the mtime as it had been set before

Found by the tester of the fix.

**How it showed.** The mtime was set, and a front-end died between an append's bytes and its inode. After a chmod the write was sent again and acked, and the mtime had not moved.

**Cause.** [TIMES1's fix](times1-late-write-left-the-mtime.md) lowers a flag before a write stores its bytes, but only a durable write did so.

**Fix.** A write to a file that has the flag is made durable.

**Test.** `TestAResentUnstableWriteMovesAnMtimeThatWasSetBeforeIt`, in `internal/fs`.

**Cost.** The first writes after a file's mtime has been set wait for the drives. It was not timed.
