# SURF1: a request whose large packets are lost for seconds overwrites newer data

**Still open.** The tester of the fixes for [LULL1](lull1-back-off-through-two-cuts.md) and [LULL2](lull2-one-way-cut.md) showed it on real processes.

**How it shows.** A path drops a client's packets of over 1,400 bytes, as a wrong MTU does, for 3 or 10 s. The client gives up a WRITE or a PUT, leaves the connection open, and has a newer one acked elsewhere.
Once the path is mended, the old request undoes the new. That was so in 36 cases of 36, with 2, 8 and 64 KB. With no loss, or with all its packets lost for 3 s, none of 36 did.

**Cause.** Keep-alives and their answers are small, so none is missed, and the connection is never in doubt.

**What was built.** A short request's last packet is small, and arrives out of order. The socket then has nothing to read, but holds memory (`SO_MEMINFO`). A connection was put in doubt while that lasted, from the check before the gap was first seen.
That cured all 24 cases of 2 and 8 KB, and none of the 12 of 64 KB, whose tail presumably never leaves the client.

It was left out, since it also ages honest requests. An idle connection is checked about once a second, so a gap of 250 ms can count as one of 1.25 s, and any lossy link has those.
One run of 20 clients with 5% loss had 13 reconnections with it, and two without it had 9 and 13. That is too little to show that it is safe.

**A fix left to try,** for short requests: the same, with a gap that has been seen for all of 1.25 s, and measured on lossy links.

**None for the rest.** If no small packet of the request arrives, the front-end sees just what an idle client shows it, as in [KNOWN2](known2-cut-off-from-clients.md). If only the headers do, it sees a slow upload.

**Test.** `internal/arrival`: `ARequestWhoseLargePacketsAreLostStaysOld`, which is marked as expected to fail. It plays the kernel's counters for a short request, and would have to play its memory too for the fix above.
