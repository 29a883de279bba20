# KNOWN7, AUDIT4, FENCE6: requests that waited behind a front-end's closed window counted as new

**How it showed.** WRITEs or pipelined PUTs lay in their client's socket while a front-end was frozen, or cut off from the enclosures (FENCE6). They came slowly, or from a large send buffer, and overwrote newer files.
The review of 7fcd523 found it on real processes, and so did its audit.

**Cause.** `arrival` guessed from its pace that the backlog had ended.

**Fix.** It no longer guesses if the socket was full for 500 ms while the front-end was stopped, or missed an enclosure. The connection is then [in doubt](known2-cut-off-from-clients.md) until nothing at all has come
for half a second, or 64 MiB have. Overload alone keeps the old guess, since a crowd would otherwise be made to reconnect at its worst moment.

**Tests.** `faults/abandoned`: `AWriteBehindAClosedWindowStaysOld`. `internal/arrival`: `ABacklogFromAnAbsenceStaysOldHoweverSlowlyItComes`, `AConnectionThatIsNeverIdleOutgrowsABacklog`.

**Cost.** A connection that stays in doubt is closed at its first refusal after 15 s, and so after 115 s at the latest. Not measured.

**What is left.** A backlog that stands still for half a second, as when one packet is lost twice, or that is over 64 MiB.
