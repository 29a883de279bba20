# REACH1: a repeated SETATTR or WRITE got `NFS3ERR_STALE`, if its file had been removed

Found by the tester of the core.

**How it showed.** A SETATTR or a WRITE took effect, and its reply was lost. The file was removed or replaced, and the repetition was refused.
After that refusal of a call by path, Linux looks the path up again. So on a native mount, one `truncate` also cut the file that had replaced its own, and lost data.

**Cause.** There were four. A repetition that found its id went on to read the file's attributes for its reply, as in [SHEAR3](shear3-repeated-create-of-a-removed-file.md).
An append read them before it looked for its id. The [receipts](known8-resent-write.md) of a large file were deleted with it. So were the ids of its first eight touches, which were kept only in the inode.

**Fix.** A repetition that finds its id succeeds with no attributes, also if its export has become read-only. Receipts now outlive their file until the sweep finds them forgotten, as other ids do, and every touch that writes gets a record.
A native mount gives its kernel the last attributes that it knew, with no links.

**Tests.** `test/stale`: `AChangeToAFileThatHasGoneKeepsItsAnswer`. `internal/fs`: `AWriteToAFileThatHasGoneIsRememberedUntilItIsSwept`.
`test/mount`: `ATruncationWhoseReplyIsLostSparesTheFileThatHasReplacedItsOwn`.

**Cost.** A touch, and a deleted file's last writes, keep some metadata for two minutes. 16,000 files that were made, written, touched and removed took 3.5 times as much as before, and it all came back. A SETATTR of a stale handle takes one more read. Not timed. No format changes.
A native mount of an earlier build turns the reply to such a SETATTR into an error. A delete through a front-end of an earlier build still drops the receipts.

**What that left.** A WRITE inside a large file takes two steps, and its receipt says that it is unfinished until both are done. That stays so if its front-end is lost first, or if another WRITE to the same chunk has left a receipt meanwhile.
If the file then goes, the repetition is refused, although its bytes may have been read.

It could be told that it has succeeded. But such a receipt does not tell whether the file's ctime ever moved. If it did not, a PUT with `If-Match` may have [replaced the file as unchanged](shear1-condition-misses-a-half-done-write.md),
and the ack would turn this wrong answer into a lost update. The inode, which could tell, has gone.

**The end.** A condition now [seals the file](../design/seals.md), and so cannot miss a write. Once the feature `seals` is on, a write that has swapped its chunks is acked even if its file has gone, or its client has lost the right to write.
That costs a write nothing. `AWriteThatWasReadKeepsItsAnswerThoughItsFrontendAndItsFileHaveGone`, in `internal/fs`, failed before.
