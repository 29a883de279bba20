# CORE7: when the enclosures' clocks were put back, every front-end stopped for as long as the step

**How it showed.** All the clocks were corrected by an hour. The front-ends neither served nor exited. The review of 7fcd523 found it.

**Cause.** A session's time never goes back, so it waited for the clocks to catch up.

**Fix.** If that would take over 5 s, the session ends. The front-end joins again, with a new clock.

**Test.** `internal/cluster`: `ASessionEndsWhenTheClocksGoFarBack`.

**Cost.** Stamps from before the step lie in the future. By reading, until time has caught up with them they refuse any slow request that meets them, and its client must send it again.
