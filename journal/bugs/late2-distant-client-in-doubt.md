# LATE2: over a link with a round trip of half a second, a move into `.trash` was never answered

**How it showed.** Each connection was closed at the call, 24 times in 28 s. The tester of the fix for [HEART2](heart2-full-accept-queue.md) found it on real processes. That fix had caused it, with that for [KNOWN2](known2-cut-off-from-clients.md).

**Cause.** The round trip was taken for a slow handshake, and each keep-alive for a missed one. So every connection was in doubt, and a removal must be young.

**Fix.** A handshake is slow from a second on, and the wait for a keep-alive's answer allows for the round trip, up to a second.

**Test.** `internal/arrival`: `ADistantClientIsNotTakenForOneThatWasHeldUp`.

**Cost.** A cut from a distant client goes unnoticed for one round trip longer. A link whose round trip is over a second still counts as faulty.

**Still open.** Over such a link, the move can be refused for as long as the client repeats it. On real processes it took 2 to 27 s at round trips of 1.3 and 1.5 s.
At 1.1 s it took 23 s once, and twice had not been made after a minute. At 2.5 s it had not been made after a minute in any run. A CREATE over the same link got through.
`test/lan`'s `AVeryDistantClientCanMoveATreeIntoTheTrash` shows that, and is marked as expected to fail. `ADistantClientCanMoveATreeIntoTheTrash` is the same at 0.6 s, and passes.
No fix was tried. To allow for a longer round trip would let a longer cut go unnoticed, which [loses data](known2-cut-off-from-clients.md).
