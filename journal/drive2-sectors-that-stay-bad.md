# DRIVE2: sectors that stayed unreadable after a rewrite were counted as mended

**How it showed.** The tester of the fix for [REPAIR4](repair4-bad-sectors.md) made every written sector of one `shoal.bulk` fail its reads, even after a write.
Status soon said that any two drives could go. Two more drives then lost 15 to 20 objects. 7fcd523 also said so.

**Cause.** A strip was mended in place, and counted as verified once the write was acked. Nobody read it back.

**Fix.** Once a drive has met a bad block in Bulk, it reads each Bulk write back from the disk. It refuses one that cannot be read with `ErrNoSpace`, on which front-ends
already move a strip to another zone. Losing the whole drive instead would have brought REPAIR4 back for such sectors.

**Test.** `TestABulkWriteThatDoesNotCureABadBlockIsRefused`, in `internal/enclosure`. The tester's case, on real processes, now loses nothing.

**Cost.** Such a drive reads all that it writes to Bulk, until it is next opened. That was not measured. Front-ends take its refusals for those of a full host.

**Still open.** The same in Fast: `TestAFastWriteThatDoesNotCureABadBlockIsNotTakenForDurable`. A write there is acked from the log, before it reaches its place,
so it cannot be refused in this way. No other fix has been tried.
