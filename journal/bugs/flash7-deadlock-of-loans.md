# FLASH7: two senders could deadlock on lent blocks

**How it showed.** The review of 613619b0 found it by reading. It was not seen on real processes.

**Cause.** A batch locked its loans in the order of its writes. A write that is started again after `ErrStaleEpoch` can be in two batches, in different orders.

**Fix.** `fabric.WithLoans` takes the locks in the order of the loans' making, and each once.

**Test.** `internal/fabric/wire`: `TestBatchesThatShareLoansDoNotDeadlock`.

The same review saw a data race in `wipeSet.isEmpty`, which now takes the set's lock.
