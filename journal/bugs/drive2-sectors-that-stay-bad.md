# DRIVE2: sectors that stayed unreadable after a rewrite were counted as mended

**How it showed.** The tester of the fix for [REPAIR4](repair4-bad-sectors.md) made every written sector of one `shoal.bulk` fail its reads, even after a write.
Status soon said that any two drives could go. Two more drives then lost 15 to 20 objects. 7fcd523 also said so.

**Cause.** A strip was mended in place, and counted as verified once the write was acked. Nobody read it back.

**Fix.** Once a drive has met a bad block in Bulk, it reads each Bulk write back from the disk. It refuses one that cannot be read with `ErrNoSpace`, on which front-ends
already move a strip to another zone. Losing the whole drive instead would have brought REPAIR4 back for such sectors.

**Test.** `TestABulkWriteThatDoesNotCureABadBlockIsRefused`, in `internal/enclosure`. The tester's case, on real processes, now loses nothing.

**Cost.** Such a drive reads all that it writes to Bulk, [for good](run2-wear-forgotten-at-a-restart.md). That was not measured. Front-ends take its refusals for those of a full host.

## The same in Fast

A write there is acked from the log, before it reaches its place, and the page cache then hid that the disk had not kept it.

**Fix.** The drive remembers the blocks that it has found bad. Before it applies a write to one, it writes the block and reads it back from the disk. If that fails, the block moves to one of 15 spares ([now 463](probe2-too-few-spares.md)),
and a checkpoint records that at once (`enclosure/spare.go`). A drive with no spare left is lost, so the cluster rebuilds it elsewhere. It stays lost until the block can be read, or the enclosure is restarted.

Two simpler ways were rejected on paper. Refusing the write would leave that page of metadata unwritable for good, since no member is replaced for a refusal.
Losing the drive at the first such block would make two of them, and a dead drive, stop the cluster.

**Tests.** `TestAFastWriteThatDoesNotCureABadBlockIsKeptInASpare` and `TestADriveThatRunsOutOfSparesIsLostUntilItsBlocksCanBeRead`.

**Cost.** One write and one direct read for each bad block; not measured. The superblock has 15 more words. An earlier build writes zeros there, and then finds those blocks bad, which they are.
A crash between a move and its checkpoint can forget the move. The block is then rot that nobody has met yet, until its next read from the disk.
