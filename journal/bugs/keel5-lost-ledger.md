# KEEL5: a lost ledger was never made anew

**How it showed.** Every file read, but `df` gave EIO, and the limits on metadata never applied, if the ledger was one of those that are sampled. The sweep passed over its tract.
It takes three faults in one page. The tester of the fix for [CORE10](core10-lost-page-stops-a-rebuild.md) found it, and it was there before.

**Cause.** A ledger was treated like any other page, although it says nothing that the cells do not.

**Fix.** A rebuild or a sweep that finds a ledger lost writes a new one, which says that every cell may have been written (`cell/lost.go`). That is always true, so the new version may replace any other.
It goes to one member, without a reservation, and the ordinary mending does the rest. The next sweep puts its bits right.

**Tests.** `test/restart`: `ALostLedgerIsMadeAnew`. `internal/cell`: `ALedgerThatIsMadeAnewHidesNoCellWhereverItsMakerStops`.
The model check does not cover it: that holds a cell to all its updates, which a new ledger forgets on purpose.

**Cost.** Every sweep and rebuild then reads all of that tract's 32,768 cells, written or not. Until the first sweep, its cells may count as free, and claiming one can take many tries.
