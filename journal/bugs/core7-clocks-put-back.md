# CORE7: when the enclosures' clocks were put back, every front-end stopped for as long as the step

**How it showed.** All the clocks were corrected by an hour. The front-ends neither served nor exited. The review of 7fcd523 found it.

**Cause.** A session's time never goes back, so it waited for the clocks to catch up.

**Fix.** If that would take over 5 s, the session ends. The front-end joins again, with a new clock.

**Test.** `internal/cluster`: `ASessionEndsWhenTheClocksGoFarBack`.

**Stamps in the future.** Those from before the step refuse every request that meets them. With the grace, only slow ones were refused. Such a stamp cannot just be ignored, since it may hide that of a later merge.
So a request that is refused for one brings it back to the present (`txn/future.go`), and a repetition that comes 650 ms later is served. `internal/txn`: `ARepetitionIsServedAfterTheClocksWerePutBack`.

**Still open.** The first copy is refused: `ASlowRequestIsServedAfterTheClocksWerePutBack` shows that, and is marked as expected to fail.
The stamps of extents, of a directory's key, of exports and of access keys are not brought back, and refuse until their time has come.
