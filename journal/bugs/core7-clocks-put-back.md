# CORE7: when the enclosures' clocks were put back, every front-end stopped for as long as the step

**How it showed.** All the clocks were corrected by an hour. The front-ends neither served nor exited. The review of 7fcd523 found it.

**Cause.** A session's time never goes back, so it waited for the clocks to catch up.

**Fix.** If that would take over 5 s, the session ends. The front-end joins again, with a new clock.

**Test.** `internal/cluster`: `ASessionEndsWhenTheClocksGoFarBack`.

**Still open.** Stamps from before the step lie in the future. Until time has caught up with them, they refuse any request of over 350 ms that meets them, and its client must send it again.
`internal/txn`: `ASlowRequestIsServedAfterTheClocksWerePutBack` shows that, and is marked as expected to fail.

Such a stamp cannot just be ignored. A writer keeps the later of its own stamp and the old one, so it may hide that of a newer request, which a held one would then overwrite.
Every writer would first have to replace stamps from the far future, in records and in extents, behind a new feature. That has not been tried: it would put promise 3 at risk for the sake of a refusal.
To have the refused request lower the stamp to the present would need no feature, and its repetition would pass. But a write trusts a stamp in a hint, since stamps only grow, and would then leave none of its own.
