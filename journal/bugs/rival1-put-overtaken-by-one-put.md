# RIVAL1: a PUT is refused when one later PUT of its key overtakes it

It came with [the end of the grace](known1-grace-of-a-held-request.md), needs no fault, and loses nothing. It has been narrowed, and is open.

**How it showed.** At 80 front-ends, up to two requests in 50,000 of the S3 mix [waited 200 ms and got 503](../runs/price-of-ending-the-losses.md).

**Cause.** An overtaken PUT may not replace the later one. It is acked without writing only if it has read the key before that one replaced it.
It made that read at its third attempt, when a single rival had won already.

**What is fixed.** The read now sets out beside the first attempt that sees the key taken. It adds no trip, but three ops to a PUT over a key.
`internal/fs`: `APutThatHasBegunGivesWayToASingleRival`.

**What is left.** The rival may end before that read: while the first PUT waits in its socket, or stores its bytes, or has a hint in which the key is free.
`APutThatHasNotBegunIsNotRefusedForALaterPut` is marked.

**A second fix was taken out.** It acked such a PUT if the rival's entry was dated after a *ceiling*: the latest that the rival's clock could have shown when the PUT was received.
The ceiling took the highest offset that the session had had in 19 s, and what most enclosures said when asked afresh. The rival committed only once its date had passed.
That withstood steps of the clocks, but [lost acked PUTs](rival2-put-lost-to-a-fast-clock.md) when only the rival's was ahead.

Two front-ends each put one key within a millisecond, 500 times in virtual time, one run each:

| Races with a refusal | A new key | A key that exists |
|---|---|---|
| With the ceiling | 18 | 0 |
| **Without it, as now** | 169 | 9 |
| If a PUT reads a key that seems free, too | 1 | 10 |

| Option | Why not |
|---|---|
| Read a key that seems free, too | Every PUT of a new key pays 3 ops. A storm of them at 80 front-ends made 4,136 and 3,400 a second, against 4,507 and 4,253 (`test/crowd`: `PutsWithNumberedAttempts`, with `-attempt 0 -turns 8`). To try it, drop the first `if` of `giveWay` |
| Ack it because its stamp is the earlier | It loses acked PUTs when the clocks are set: `APutThatFollowsAnotherNeverGivesWayToItWhateverTheClocksDo` |
| Let it replace the rival | That breaks promise 3 |
