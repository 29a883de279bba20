# YAWL1: a client that had paused in reading waited as long again for its replies

Found by a tester of the fix for [SURF1](surf1-large-packets-are-lost.md), which caused it.

**How it showed.** A client stopped reading its replies, later sent another request, and read on. With no fault, the rest of its replies came only after as long again as it had paused.
After pauses of 15 and 28 s, 13 of 24 NFS and S3 connections waited for over 11 s.

**Cause.** The request made the socket's sieve out of date. The packet that opened the client's window came before the front-end had lifted it, and was dropped.
TCP sends that only once, and the probes of a closed window back off to two minutes.

**Fix** (`arrival/missing.go`). If a client's window is closed, and it has taken nothing between two checks, the sieve passes any packet that opens the window. Such a packet is not taken for proof that nothing is missing.
The next check, within about a second, makes the sieve strict again, so that a slow reader whose packets are lost still misses a probe.

**Tests.** `internal/arrival`: `AClientThatSendsAndThenOpensItsWindowGetsItsReplies`, `ASieveIsStrictForAClientThatReadsSlowly`. In the tester's case, none of the 24 now waits.

**Cost.** By reading, a loss of large packets alone is noticed up to a second later if the client has just opened its window. No format changes.

**What is left.** After a pause of under 2 s, a client can still wait: the longest was 1.3 s. By reading, a stopped front-end drops the acknowledgements of a client that has sent a request meanwhile.
