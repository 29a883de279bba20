# ORDER4: a starved front-end let a held request overwrite a later one of its own

**Fixed.** It was left of [ORDER3](order3-pause-during-a-join.md).

**How it showed.** Every answer that a front-end has had about the time took 60 ms. Two requests for one record reach it, and the second commits first. The first then commits too, if they came within 60 ms of each other.
So could a request that a healthy front-end held, over one that the starved one had acked.

**Cause.** A request's stamp was the earliest that the clock allowed, and its cutoff the latest. That kept a client from being refused for its own last request. But one clock has no error against itself.

**Fix.** Stamp and cutoff are one reading, of a clock that never goes back and never revises the past. [A commit wait](../design/commit-wait.md) takes the place of the margin.

**Tests.** `internal/txn`: `AStarvedFrontendKeepsItsOwnRequestsInOrder`, `AStarvedFrontendOvertakesWhatAnotherHolds`, and `AClientOfAStarvedFrontendIsNotRefusedForItsLastRequest`, which fails without the wait.
`internal/cluster`: `CorrectionsNeitherAlterThePastNorTurnTheTimeBack`.
