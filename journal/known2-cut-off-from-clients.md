# KNOWN2, AUDIT2: a front-end that was cut off from its clients for some seconds carried out their abandoned requests

**How it showed.** A link was down for 2 s. A client gave its request up, left the connection open, and wrote something newer elsewhere. When the link healed, 18 of 30 kinds of request undid that.
The review of 7fcd523 found it on real processes.

**Cause.** `arrival` took an empty socket for proof that the client had sent nothing.

**Fix.** Keep-alives go each second. A connection whose client has missed one is *in doubt*: its requests are dated from when the client was last heard, until TCP must have retransmitted them.
An S3 answer then says `Connection: close`, so that the next request comes on a connection with sound dates. An NFS connection is closed only if it has a change refused after 15 s of doubt.
At first it was closed at once, which spares Linux its 5 s of sleep. But a front-end on a starved machine then broke connections where no front-end had failed, and `EnclosureKilled` failed for it.

**Tests.** `faults/abandoned`: `RequestsThatALinkLostForSomeSecondsStayOld`. `internal/arrival`: `RequestsAfterAMissedProbeAreDatedFromWhenTheClientWasLastHeard`.

**Cost.** Twice as many keep-alives on idle connections, and a reconnection after some faults. Not measured.

**What is left.** A cut of under 1.3 s may miss no probe, since Linux sends them no more often than each second. The late bytes are then those of an honest call, and the audit's cut of 0.8 s still shows it.
The only way left is to date every request on an idle connection a second back, which would refuse clients that use several connections in turn.
