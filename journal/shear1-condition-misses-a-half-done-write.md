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

**What was tried.** Each of these made the marked test pass, and none was kept.

| Attempt | Why it was not kept |
|---|---|
| Every write changes its chunks and its inode in one transaction. That also made [REACH1](reach1-repeated-change-to-a-removed-file.md)'s marked test pass | Writers of one file then wait for each other's intents. `go test ./test/crowd -v -run EverybodyOverwritesOneFile -frontends 20 -turns 2` fell from 864 writes a second to 42, in one run of each, and each took 656 Ops in place of 26. With 80 front-ends and 8 turns it was stopped after 9 minutes, where it takes 30 s |
| An NFS READ looks for both signs, and moves the ctime before it answers, as a download does | A READ of 4 KiB that were lately written takes 3 round trips in place of 1, and `test/costs` fails |
| A READ looks only for the first sign, an extent that is newer than the ctime, which costs no round trip | The tests of `internal/fs` and `test/costs` pass. But a READ may then wait 20 ms and write to the inode, and that was not tried under faults on real processes. By reading, it misses a WRITE if another change has moved the ctime while that was on its way, so it only narrows the gap |

The last is the one to take further. It could read the chunks' receipts in the READ's own transaction.

**A fix left to try.** The PUT could mark the inode so that writes take one step, then fence the chunks, and only then look. A tag has that effect on writers, but downloads trust a file that has one.
So the mark needs a flag of its own, behind a new feature.
