# KNOWN7, AUDIT4, FENCE6: requests that waited behind a front-end's closed window counted as new

**How it showed.** WRITEs or pipelined PUTs lay in their client's socket while a front-end was frozen, or cut off from the enclosures (FENCE6). They came slowly, or from a large send buffer, and overwrote newer files.
The review of 7fcd523 found it on real processes, and so did its audit.

**Cause.** `arrival` guessed from its pace that the backlog had ended. The first fix only guessed more carefully: after half a second of silence, or 64 MiB. A packet that was lost twice defeated that.

**Fix.** It no longer guesses. A connection may have a backlog if its socket was full for 500 ms while the front-end was stopped, or missed an enclosure. It also may if 16 KiB come just after
a cut from the client, a slow handshake, or a stop of 1.25 s, in which a paused machine would have lost packets. It is then [in doubt](known2-cut-off-from-clients.md) until more has been read than any send buffer of Linux's can hold, which is 2 GiB.
Usually it is closed long before: an S3 connection after its next answer, and an NFS one at its first refusal after 15 s, or at its first call after a minute. The client's new connection has sound dates.
Overload alone keeps the old guess, since a crowd would otherwise be made to reconnect at its worst moment.

**Tests.** `faults/abandoned`: `AWriteBehindAClosedWindowStaysOld`. `internal/arrival`: `ABacklogThatStandsStillStaysOld`, `ABacklogThatACutFromTheClientLeftStaysOld`, `AConnectionThatIsNeverIdleOutgrowsEvenTheLargestBacklog`.
`internal/nfs/rpc`: `AConnectionThatStaysInDoubtIsClosed`.

**Cost.** After such a fault, an NFS client that was writing connects again once. Until then, for up to 15 s, it is refused a change to what others have changed since the fault.
An upload that was under way, and needs over 115 s more for under 2 GiB, is refused, and must be sent again.
With Linux's client, a copy of 24 MiB that took 3 s took 14 to 36 s if its front-end was stopped for 0.7 to 2 s, and another client had just changed the file. That is one run, with none of the earlier code beside it.

**A cut between two probes.** With 80 front-ends, each probes an enclosure only every 4 s, and only a late probe counted as a cut. A shorter cut was taken for overload.
Now half a second of silence from an enclosure that owes an answer counts too. `internal/arrival`: `ABacklogFromACutBetweenTwoProbesStaysOld`.
It was not seen on real processes, in four runs with probes 4 s apart and a cut from two enclosures of four.

**Under overload, or after a stop of under 500 ms,** a backlog counted as over once it came slowly, or after 4 MiB. But a front-end that has read half an NFS call knows that more is to come.
Now only sweeps that find the reader waiting between two calls count. And an S3 answer that follows a hold-up waits until two round trips after the last byte, so that a pipelined request has time to show.
`faults/abandoned`: `AWriteBehindABrieflyClosedWindowStaysOld`. `internal/arrival`: `AnAnswerDoesNotRenewARequestThatIsStillBehindTheWindow`.

The price is that a stream of calls with no pause now looks 64 MiB old after a hold-up, and not 4 MiB. If that comes to a minute, its connection is closed.

**Since then,** an NFS connection in doubt [is replaced much sooner](../design/connections-in-doubt.md), and the 15 s have gone.
