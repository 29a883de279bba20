# RIVAL1: a PUT is refused when one later PUT of its key overtakes it

It came with [the end of the grace](known1-grace-of-a-held-request.md), needs no fault, and loses nothing. It has been narrowed, and is open.

**How it showed.** At 80 front-ends, up to two requests in 50,000 of the S3 mix [waited 200 ms and got 503](../runs/price-of-ending-the-losses.md).

**Cause.** An overtaken PUT may not replace the later one. It is acked without writing only if it has read the key before that one replaced it.
It made that read at its third attempt, when a single rival had won already.

**What is fixed.** The read now sets out beside the first attempt that sees the key taken. It adds no trip, but three ops to a PUT over a key.
`internal/fs`: `APutThatHasBegunGivesWayToASingleRival`.

**What is left.** The rival may end before that read: while the first PUT waits in its socket, or stores its bytes, or has a hint in which the key is free.
`APutThatHasNotBegunIsNotRefusedForALaterPut` is marked.

| Option | Why not |
|---|---|
| Ack it because its stamp is the earlier | Only the clocks then say that the two overlapped. If they had been put back, a PUT that was sent after the other's ack would look the same, and be lost. No acked write rests on a clock today |
| Let it replace the rival | That breaks promise 3 |
| Read the key before the bytes are stored | It narrows the gap again, and costs every PUT of a new key three messages. Not built |
