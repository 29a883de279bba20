# HEART1: a request that the network held for over 5 s overwrote newer data

**How it showed.** A front-end was cut off from a client for 3.7 s, too briefly for a reset. TCP had backed off, and delivered the abandoned request 6.4 s after it was sent, over a newer change. The tester of the core found it on real processes.

**Cause.** `arrival` took the length of a silence to bound how long a request can be held.

**Fix.** That of [KNOWN2](known2-cut-off-from-clients.md): the doubt outlasts the silence by as long again, and half a second.

**Test.** `faults/abandoned`: `RequestsThatComeLongAfterACutStayOld`.

**Cost.** None of its own.
