# CORAL3: a copy of a key onto itself replaced bytes that NFS clients had read

The tester of the core found it by reading. It was shown in virtual time, and not on real processes.

**How it showed.** A copy read its source. A WRITE inside that file then changed its chunk, and was held before it had moved the ctime. An NFS client read the new bytes, and the copy put the old ones back.
If the file had a second name, the WRITE was still acked, and its bytes were only under that name.

**Cause.** The fix of [SHEAR1](shear1-condition-misses-a-half-done-write.md) made conditions look for half-done writes. The check that a copy's source is unchanged judged the inode alone.

**Fix** (`fs/object_copy.go`). That check now calls `requireFinished` too, and the copy starts again.

**Test.** `internal/fs`: `ASelfCopyFailsOnceNewBytesCanBeRead`.

**Cost.** Such a copy reads its source's chunk records once more, if NFS wrote it last. Not timed.

**What is left.** What is left of SHEAR1's gap between the look and the commit. By reading, a WRITE in that gap is acked if its file has another name, which keeps the bytes.
