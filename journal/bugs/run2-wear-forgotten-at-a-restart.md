# RUN2: after a restart, data was moved back onto sectors that keep nothing

**How it showed.** The second tester of the operator's tools let [DRIVE2's fix](drive2-sectors-that-stay-bad.md) move strips off such sectors, restarted the enclosure, and wrote more.
Status said that any two drives could go. Two more drives then lost 15 old objects.

**Cause.** That a drive was worn was known only in memory, from a failed read. The bad zones were free after the restart, so nothing read them before rebalancing wrote there.

**Fix.** A file's label says how worn it is. Bulk's is synced before any write is refused. Fast had the same gap: a drive that has run out of spares now tries every block that it writes, and is lost again at the first that keeps nothing.

**Test.** `internal/enclosure`: `TestADriveRemembersThatItIsWornWhenItIsOpenedAgain`.

**Cost.** One bad block makes a drive read back its Bulk writes until it is replaced. One that has run out of spares is slow for good. Neither was measured. The label has one more word, which an earlier build sets to 0.
