# SHEAR1: a PUT with `If-Match` of the older ETag replaced bytes that NFS clients had read

A [lead](leads.md) that a tester had found by reading. It was first shown in virtual time.

**How it showed.** A WRITE inside a large file changed its chunk, and its front-end was lost before it had moved the ctime. NFS clients read the new bytes.
A PUT or a DELETE with the ETag from before the WRITE still passed, for the two minutes or more until the sweep moved the ctime.

**Cause.** The fix of [SEC10](sec10-new-bytes-under-the-old-etag.md) made downloads look for such writes. Conditions judged the inode alone.

**The first fix.** A condition that has passed, and would fail with a later ctime, looks for the same two signs in the file's chunks.
If it finds one it waits 20 ms, moves the ctime if the writer has not, and is judged again. That covers PUTs, copies, completions and deletes.

**Test.** `internal/fs`: `AConditionOnTheOldETagFailsOnceNewBytesCanBeRead`.

**Cost.** Such a change reads all the chunk records of the file that it replaces, if NFS wrote that last. An object that S3 has put costs nothing more. Not timed.
For a file of terabytes that could take longer than a request may live. So the look ends after 64 GiB of chunks, unless the inode still has the stamp of a recent change. No format changes.

**The gap between the look and the commit.** A WRITE could change its chunk between those two steps, and be read. If the PUT then committed before that WRITE's second step, it passed, and the WRITE got ESTALE.

**The second fix,** since removed. A READ looks for both signs too, and reads the receipts in its own transaction.
If it finds one, it waits until the write has finished or the ctime has moved. After 20 ms it moves the ctime itself. If the PUT has won meanwhile, the READ gets ESTALE, as any later one would.

**Its tests.** `AConditionFailsForAWriteThatIsReadWhileItsPutIsUnderWay`, and `AReadNeverShowsAWriteThatAConditionHasMissed`, in which only the receipt tells of the write. Both fail without the fix.
`AFileThatManyKeepWritingIsReadPromptly` and `AHalfWrittenFileCanBeReadWhileHostsAreFull` check that a READ is still answered.
Another tester raced real processes: a write that had been read was lost in 4 of 180 trials before, and in none of 360 after. READs were answered within 0.2 s with full hosts, flash or metadata.

**Its cost.** The counts of `test/costs` are unchanged: a READ of 4 KiB takes one round trip. No format changes. By reading, a READ of bytes that NFS wrote in the last ten minutes takes about four round trips more
if it finds a sign, if it starts again twice, or if its leaf begins less than 1 MiB before it. With 24 writers on one file, whose front-end was paused and killed, a tester saw the median READ go from 15 ms to 27 ms.
`shoal bench read --readers 16 --duration 3s --files 500 --shards 4` shows no difference beyond its noise. On four cores of a busy machine, in three runs of each in turn, it read
2,599 to 3,167 samples a second before and 2,585 to 3,402 after, and 1,628 to 1,809 MB/s of shards before and 1,705 to 2,030 after. An earlier three, with more load beside them, varied fourfold: the worst were 1,258 samples before and 635 after.
A READ may now move a file's mtime and ctime, as a download may, even through a read-only export. If the writer was held up just before it marked its receipt as finished, that can come just after its ack. Clients then drop their caches once more.

**What that left.** A READ must not hang on a file that cannot be changed, so after a second it answers whether or not the ctime has moved. If its front-end is held up for that long, and the WRITE's and the PUT's are too, the PUT still passes.
No acked write is lost. `AConditionFailsForAWriteWhoseReaderWasHeldUp` showed that.
By reading, a lost WRITE can also be missed in a file of over 64 GiB, if the sweep has taken the inode's stamp and has yet to reach the chunk.
And until `shoal upgrade` has enabled `write-receipts`, there is only the first sign.

**What was tried before.** Each of these closed the gap in the first of those tests, and none was kept as it was.

| Attempt | Why it was not kept |
|---|---|
| Every write changes its chunks and its inode in one transaction. That also made [REACH1](reach1-repeated-change-to-a-removed-file.md)'s marked test pass | Writers of one file then wait for each other's intents. `go test ./test/crowd -v -run EverybodyOverwritesOneFile -frontends 20 -turns 2` fell from 864 writes a second to 42, in one run of each, and each took 656 Ops in place of 26. With 80 front-ends and 8 turns it was stopped after 9 minutes, where it takes 30 s |
| An NFS READ looks for both signs, and moves the ctime before it answers, as a download does | A READ of 4 KiB that were lately written takes 3 round trips in place of 1, and `test/costs` fails |
| A READ looks only for the first sign, an extent that is newer than the ctime, which costs no round trip | The tests of `internal/fs` and `test/costs` pass. But a READ may then wait 20 ms and write to the inode, and that was not tried under faults on real processes. By reading, it misses a WRITE if another change has moved the ctime while that was on its way, so it only narrows the gap |

The fix has the second one's check, and mostly the third one's cost.

**The end** (`fs/data_seal.go`). Whatever rests on the ctime now [seals the file](../design/seals.md) first, so no write can land between its look and its commit. That entry has the price.
The limit of 64 GiB has gone, and so has all that a READ did about half-done writes. With it went a lead: a change of the inode that was in doubt could hold such a READ for longer than its second.

The test above passes. `AChangeThatRestsOnTheCtimeLosesNoAckedWrite` and `ADeleteThatIsPausedWhileItSealsLosesNoAckedWrite` fail if a change only looks,
and so does `AnOverwriteThatIsAckedIsNotDeletedWithItsTree`, in `test/projects`.

A condition or a write that was held up while the feature was enabled needed [two more rules](../design/seals.md#before-the-upgrade).
