# LULL1: a PUT that TCP held through two cuts overwrote a newer one

**How it showed.** The [outside audit](../runs/audit-of-the-fixes.md) of 115b6de, in its part `cutoff` with seed 140627. A PUT that had been given up, and left open, undid a newer one. Three more runs found nothing.
The record and the front-end's log explain it:

| Time | |
|---|---|
| 57.85 s | The clients' packets to the front-end are lost from now on |
| 57.91 s | The PUT is sent. It is given up after 150 ms, and the newer one is acked elsewhere |
| 61.63 s | The cut ends, between two of TCP's retransmissions |
| 62.26 s | A second cut begins, of the front-end's packets |
| about 64.4 s | The PUT's first packet arrives, with its headers. The acknowledgement is lost |
| 64.88 s | The second cut ends |
| about 71.1 s | TCP tries again, and the body arrives. The log has `status=OK` and `took=6.67s` |

**Cause.** A connection stayed in doubt for as long again as its last fault had lasted, and at most 5.5 s. But TCP's wait doubles from the first loss on, and a lull between two faults does not reset it.
The fault has been there since the fix for [KNOWN2](known2-cut-off-from-clients.md). Neither packets' timestamps nor the busy machine had a part in it.

**Fix** (`arrival/backoff.go`). After a loss, the doubt lasts for as long again as the oldest byte that can be missing has waited. It ends sooner if bytes arrive twice, which shows that the client has had an acknowledgement. These siblings went with it:

- A second cut takes 1.25 s to be noticed. If the first one's doubt had ended meanwhile, its date was forgotten. It is now restored.
- The first packet after a cut may be the only one for as long again, if its acknowledgement is lost. The doubt now allows for that.
- A machine that is paused resets no connection, so the limit of 5.5 s was too short after a pause of 7 s.
- Linux's timers may be late by an eighth, which half a second did not cover for long waits.
- A cut just before or after a [pause in which the machine's clock stood still](known3-paused-machine.md) was counted without that pause. The watchdog is now told of it. That was found by reading, and has not been tried on a real virtual machine.
- [LULL2](lull2-one-way-cut.md).

**Tests.** `internal/arrival`, on a clock of their own: `ARequestThatBacksOffThroughTwoCutsStaysOld`, `ARequestThatBacksOffThroughALongStopStaysOld`, `ACutThatIsNoticedLateRestoresTheLastDoubt`, `ARequestThatBacksOffThroughACutAndAnUnseenPauseStaysOld`, `TheWaitForABackOffEnds`.
`faults/abandoned`: `BackOffThroughTwoCutsOverwritesNothing` plays the audit's schedule on real processes, and lost data in each of its three cases without the fix. It needs `-back-off`, and is `scripts/audit.sh`'s part `backoff`.

**Cost.** A connection that is idle through several cuts, or a stop of over 5 s, stays in doubt for longer: up to about two minutes after the last. A change on it is then more often told to try again. No format changes.

**What is left.** A loss that is too brief to be noticed can still take the very retransmission that the doubt waits for. That is KNOWN2's remainder.
To keep a connection in doubt until it has been used would cover this case. But on a link that loses a keep-alive now and then, every idle connection would have its next change refused.
