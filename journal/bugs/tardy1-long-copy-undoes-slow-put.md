# TARDY1: a long copy could undo a newer change that was slow

**How it showed.** A copy took over two minutes. A put of its target arrived 1 s after it, committed a minute later, and was acked. The copy then replaced it.
Found by the tester of the fix of [SIZE7](size7-long-copy.md), which caused it, in simulation.

**Cause.** Each look at its target moved the copy's arrival up to the look before. A stamp says when a request was received, so that of one which took over 20 s to commit then seemed older than the copy.

**Fix.** The copy keeps its date of arrival. A look only lets it go on for longer.

That left a rival which took over 100 s to commit. Its stamp expired within 20 s, and a sweep could drop it between two looks. Now no stamp is over a minute old when it commits:
a request that has taken over 30 s writes a later one than its own (`txn/lasting.go`). A copy of over 115 s is refused unless it has looked in the last 55 s.

**Tests.** `test/fullsize`: `ALongCopyUndoesNoNewerPutThatIsSlow`. `internal/fs`: `ALongCopyUndoesNoNewerDeleteThatTakesAlmostTwoMinutes`.

**Cost.** Requests that have queued together for over 30 s can refuse each other, if one replaces what another depends on. A commit that takes 30 s may start again. A long copy is refused if one block takes 35 s.
