# PUBLISH1: a held truncate cut a newer write, which was then acked

**How it showed.** One of 750 simulation seeds with unstable writes, 4000000536, had no legal history. Other changes had shifted its timing.

**Cause.** An unstable write into a hole is published in two steps: its chunks with their receipt, and then the inode. Only the second left a stamp on the inode.
If the front-end was lost between them, a truncate that had arrived seconds earlier met no stamp, and cut the bytes. The write's repetition found its receipt, and was acked without storing them again.
A durable write has always stamped the inode first. The rule was written twice, and one copy lacked it.

**Fix.** Publishing stamps the inode before the first chunks that go without it. Putting the inode into that commit would have done too, but
[intents on a busy inode collapse](../design/seals.md).

**Price.** One more swap for each batch of up to 32 MiB that lies inside a file, far from its inode. A file that is written from start to end pays nothing.

**Test.** `TestAHeldTruncateSparesAWriteThatIsHalfPublished`, in `internal/fs`, loses the front-end at every step.
