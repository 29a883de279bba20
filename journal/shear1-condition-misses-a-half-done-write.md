# SHEAR1: a PUT with `If-Match` of the older ETag replaced bytes that NFS clients had read

A [lead](leads.md) that a tester had found by reading. It was shown in virtual time, and not on real processes.

**How it showed.** A WRITE inside a large file changed its chunk, and its front-end was lost before it had moved the ctime. NFS clients read the new bytes.
A PUT or a DELETE with the ETag from before the WRITE still passed, for the two minutes or more until the sweep moved the ctime.

**Cause.** The fix of [SEC10](sec10-new-bytes-under-the-old-etag.md) made downloads look for such writes. Conditions judged the inode alone.

**Fix** (`requireFinished`, in `fs/halfwritten.go`). A condition that has passed, and would fail with a later ctime, looks for the same two signs in the file's chunks.
If it finds one it waits 20 ms, moves the ctime if the writer has not, and is judged again. That covers PUTs, copies, completions and deletes.

**Test.** `internal/fs`: `AConditionOnTheOldETagFailsOnceNewBytesCanBeRead`.

**Cost.** Such a change reads all the chunk records of the file that it replaces, if NFS wrote that last. An object that S3 has put costs nothing more. Not timed.
For a file of terabytes that could take longer than a request may live. So the look ends after 64 GiB of chunks, unless the inode still has the stamp of a recent change. No format changes.

**What is left.** The look and the commit are two steps. A WRITE may change its chunk between them, and be read. If the PUT then commits before that WRITE's second step, it passes, and the WRITE gets ESTALE.
So no acked write is lost. `AConditionFailsForAWriteThatIsReadWhileItsPutIsUnderWay` shows that, and is marked as expected to fail.
By reading, a lost WRITE can also be missed in a file of over 64 GiB, if the sweep has taken the inode's stamp and has yet to reach the chunk.

**A fix left to try.** The PUT could mark the inode so that writes take one step, then fence the chunks, and only then look. A tag has that effect on writers, but downloads trust a file that has one.
So the mark needs a flag of its own, behind a new feature.
