# FROZEN2: the trimmer dropped a version that a new clone needed

**Found by** the testers of 613619b0, on real processes.

**How it showed.** A link was refused, a write was sent again, or a front-end was killed in a transaction. The file was then cloned, and its source deleted or emptied.
The copy was acked. It then gave 500 or EIO, or one of its chunks read as zeros. With the trigger staged, up to a quarter of the copies were lost.

**Cause.** A transaction across leaves writes a version beside each intent. An abort put the record back as it was, so the version was a duplicate,
and the next real change wrote the same key and bytes again. A trimmer judged the duplicate and found no pin. The clone was pinned, and its check found
the record unchanged. The source changed, and the trimmer dropped the real version.

**Fix.** An intent that makes a version carries its old record as born under the latest cut. So an abort counts as a change to the same value.
No version is written twice, and whoever checks the record after a trimmer has seen its version finds it changed, and makes a new cut.
The check also fails at any version that the cut sees, which covers the duplicates that are stored already.

The same check did not look at a source's parts, whose records a search for damage or the cleaner can rewrite. A tester saw that by reading. It now does: see `TestAnObjectIsClonedAfterItsPartWasRewritten`.

**Options.** An id of the attempt in each version would let a drop name what it judged. That needs a new format and a feature, and keeps the duplicates.
The chosen fix changes no format, and holds whichever build resolves the intent.

**Price.** A copy just after an aborted change of its source waits for a new cut, for up to a second. The copy of an object of parts makes four more reads for each part.

**Test.** `TestATrimmerThatWakesDropsNothingThatANewCloneNeeds` in `test/projects`, for an inode and a chunk, with one trimmer and with two.

**What is left.** A front-end of an older build still leaves duplicates. A copy that has lost a chunk cannot be told from a sparse file.
