# SIEVE2: upkeep rested for several times the length of an outage

**Found by** a tester of the fixes of 613619b0, by reading.

**How it showed.** In simulation, a step that yields for four times its work met an outage of 30 s, and rested for two minutes.

**Cause.** `pace.Yielding` and the audit of segments counted the wait as work. Rebuilds, repairs, cleaning, rebalancing and the removal of trees rest by the first.

**Fix.** Both take off the time for which the session knows that the cluster did not serve.

**Test.** `internal/txn`: `UpkeepDoesNotRestForTheLengthOfAnOutage`. The audit uses the same function, and has no test of its own.

**What is left.** A stall that the session does not notice still counts as work.
