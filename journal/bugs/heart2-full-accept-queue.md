# HEART2: requests behind a frozen front-end's full accept queue counted as new

**How it showed.** More clients connected to a frozen front-end than its accept queue holds. Those whose handshakes were under way sent their requests, and gave them up. After the wake, these overwrote newer data.
The tester of the core found it on real processes.

**Cause.** The kernel completed those handshakes only once there was room, and `arrival` dated a connection from the end of its handshake.

**Fix.** A connection whose handshake took a second is dated from its start, and is [in doubt](known2-cut-off-from-clients.md). The kernel tells that by how often it has repeated its own part, or by the round trip that it measured.
That needs no stop to be seen, so it should also cover a cut in the middle of a handshake, which was not run.

**Test.** `internal/arrival`: `ARequestBehindAFullAcceptQueueIsDatedFromWhenItWasSent`.

**Cost.** An honest client whose handshake lost a packet may have to connect once more. Not measured.
