# TARDY1: a long copy could undo a newer change that was slow

**How it showed.** A copy took over two minutes. A put of its target arrived 1 s after it, committed a minute later, and was acked. The copy then replaced it.
Found by the tester of the fix of [SIZE7](size7-long-copy.md), which caused it, in simulation.

**Cause.** Each look at its target moved the copy's arrival up to the look before. A stamp says when a request was received, so that of one which took over 20 s to commit then seemed older than the copy.

**Fix.** The copy keeps its date of arrival. A look moves only its own stamp, and the time from which the limit of 115 s counts.

**Test.** `test/fullsize`: `ALongCopyUndoesNoNewerPutThatIsSlow`.

**Cost.** Not measured.

**Not tried.** A change that takes over 100 s to commit leaves a stamp that expires within 20 s. A sweep could drop that between two looks.
