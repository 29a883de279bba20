# RIVAL1: a PUT is refused when one later PUT of its key overtakes it

It came with [the end of the grace](known1-grace-of-a-held-request.md), needs no fault, and loses nothing. It is fixed.

**How it showed.** At 80 front-ends, up to two requests in 50,000 of the S3 mix [waited 200 ms and got 503](../runs/price-of-ending-the-losses.md).

**Cause.** An overtaken PUT may not replace the later one. It is acked without writing only if it has read the key before that one replaced it.
It made that read at its third attempt, when a single rival had won already.

**The first part of the fix.** The read now sets out beside the first attempt that sees the key taken. It adds no trip, but three ops to a PUT over a key.
`internal/fs`: `APutThatHasBegunGivesWayToASingleRival`.

**The second.** The rival may end before that read: while the first PUT waits in its socket, or stores its bytes, or has a hint in which the key is free.
Its front-end has then seen nothing between the two, so only clocks can say that they overlapped. The PUT is acked, as having come just before its rival, if all of these hold:

| Condition | Without it |
|---|---|
| The entry's date is later than a *ceiling*: the latest that the rival's clock can have shown when the PUT was received (`cluster/timeline_ceiling.go`) | After the clocks were set, a PUT that was sent after the other's ack would look the earlier, and be lost |
| The rival committed only after that date had passed (`Tx.CommitAfter`, feature `ordered-puts`) | A client could read the rival's bytes during its [commit wait](../design/commit-wait.md), put its own, and lose them |
| Nothing else on the key's path has a later stamp | The rival could have been a PUT of another key, whose directory was then renamed |

The ceiling takes the highest offset that the session has had in 19 s, and what most enclosures say when they are asked afresh. That costs a round of probes, and only a PUT that would otherwise be refused pays it.

**Tests.** `APutThatHasNotBegunIsNotRefusedForALaterPut`, and `APutThatFollowsAnotherNeverGivesWayToItWhateverTheClocksDo`, which is seeded and loses PUTs if stamps take the ceiling's place.
With boto3, no retries, and a real front-end frozen for 50 ms, eight of eight held PUTs were acked, and the key kept the later one.

**Where it is still refused.** A session has no ceiling for 19 s after a leap of the clocks. In its first 19 s it has none for older sessions, since the clocks may have been put back just before it began.
And two PUTs that arrive within the clocks' error of each other cannot be ordered. In each case a PUT that followed the other's ack would look the same.

**What it assumes.** That most enclosures' clocks are not put forward and back again between two of a session's probes. A PUT would also have to follow another of its key by less than that step.

| Option | Why not |
|---|---|
| Ack it because its stamp is the earlier | It loses acked PUTs when the clocks are set, as the seeded test shows |
| Let it replace the rival | That breaks promise 3 |
| Read the key before the bytes are stored | It narrows the gap again, and costs every PUT of a new key three messages. Not built |
