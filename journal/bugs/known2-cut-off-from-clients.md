# KNOWN2, AUDIT2: a front-end that was cut off from its clients carried out their abandoned requests

**How it showed.** A link was down for 2 s. A client gave its request up, left the connection open, and wrote something newer elsewhere. When the link healed, 18 of 30 kinds of request undid that.
The review of 7fcd523 found it on real processes. After the first fix, the audit's cut of 0.8 s still undid 104 changes.

**Cause.** `arrival` took an empty socket for proof that the client had sent nothing.

**Fix.** Keep-alives go each second. A connection whose client has missed one is *in doubt*: its requests are dated from when the client was last heard, until TCP must have retransmitted them.
An S3 answer then says `Connection: close`, so that the next request comes on a connection with sound dates. An NFS connection is closed only if it has a change refused after 15 s of doubt.
At first it was closed at once, which spares Linux its 5 s of sleep. But a front-end on a starved machine then broke connections where no front-end had failed, and `EnclosureKilled` failed for it.

Linux sends keep-alives no more often than that, so a briefer cut needs a probe of another kind (`arrival/prober.go`). A port that hears no client asks one every 50 ms, by trying to connect to the port that its connection comes from.
The client's kernel refuses at once, and ours keeps the answer, so a front-end that is short of CPU takes no probe for lost. If two probes in a row are lost, and no other client is heard meanwhile, all the port's connections are in doubt from the start of the silence.
A client whose firewall drops the probes, or [rations its answers](tardy2-firewall-looks-like-a-cut.md), is never relied on, and nor is one that is over 25 ms away.

**Tests.** `faults/abandoned`: `RequestsThatALinkLostForSomeSecondsStayOld`. `internal/arrival`: `RequestsAfterAMissedProbeAreDatedFromWhenTheClientWasLastHeard`, `ARequestThatFollowsABriefCutFromAllClientsIsDatedFromBeforeIt`,
`SilenceAloneAgesNoRequest`. `test/lan`: `AFrontendThatIsBrieflyCutOffOverwritesNothing`, which needs `-long`. The audit's part `stale` finds no breach.

**Cost.** Twice as many keep-alives on idle connections, and a reconnection after some faults. The NFS and S3 ports each send about 20 SYNs a second while they have clients and hear none, and up to ten more a second in any case. Speed was not measured.

**What is left.** Packets of one client, or of some, that are lost for under 1.3 s, and a cut from all of them of under 200 ms. `RequestsThatALinkLostForUnderASecondStayOld` shows that, and is marked as expected to fail.
The native mount [dates its own changes](mount6-held-write.md), and is not affected. Nor is an attempt that an AWS SDK [has retried](../design/s3-attempts.md).

**Breaches beyond those bounds.** The [outside audit](../runs/audit-of-the-fixes.md) of 115b6de found one, which was [LULL1](lull1-back-off-through-two-cuts.md). The search for its siblings found [LULL2](lull2-one-way-cut.md). Both are fixed. [SURF1](surf1-large-packets-are-lost.md), a loss of large packets alone, is fixed where a front-end may filter its sockets. The audit of ff1bdf7 found [TIDE1](tide1-cut-before-the-first-probe.md), which is fixed.

## An attempt to refuse instead

[A review](../runs/review-of-the-limits.md) held that a refusal would do, since a loss that no keep-alive shows is bounded. [The patch](known2-date-back.patch) dates every request 3 s back: a loss of 1.25 s, as long again, and TCP's first wait.
With it, `RequestsThatALinkLostForUnderASecondStayOld` passed, in one run. But it refuses honest clients with no fault. This was run on real processes, with boto3 and two front-ends:

| A PUT of a key that was put through the other front-end | Refused without the patch | With it |
|---|---|---|
| Just after that one's ack | 0 of 20 | 20 of 20 |
| The same, with the SDK's standard three attempts | 0 of 8 | 8 of 8 |
| Each second, while the other client does so too | 0 of 15 | 13 of 13, all of one client's |

So it was not kept. NFS clients were not measured with it, and the refusal for a queue in the client's socket was not built.
No narrower refusal can spare the honest client, since its packets are the same, as the proof below shows.

## Proof of what is left

**A short loss.** Take two runs. In one, a client sends R, its packet is lost, it gives R up, N is acked, and TCP then retransmits R. In the other, N is acked, and the client then sends R for the first time.
The front-end gets the same bytes at the same instant in both: a retransmission bears a fresh TCP timestamp, and NFSv3 and S3 have no date that is finer than a second, or from a clock that can be trusted.
No probe helps, since only R's own packet need be lost. So it must let R undo N in the first run, or refuse an honest R in the second.

To refuse means dating every request on a quiet connection some 2 s back. A client with several connections would then be refused whatever it did to a file that it had just made, and so would the ranks of a job in a directory
that one of them has just made. On NFS the repetition comes 5 s later, on a connection that is quiet again, so a change to anything that others keep changing would never end.
Nor would that be enough. Any copy of R, on any connection, can have been lost once, so a server that serves any request at all serves one of the first kind.

The same two runs cover a cut from all clients that falls between two probes, and a short loss that takes the retransmission after a longer one. In the second run, those losses meet no packet.

**A queue in the client's socket.** What a front-end can see of that [has been fixed](known7-behind-a-closed-window.md): once it has closed its window for 100 ms, it waits for a pause between two calls.
What is left is a stream of bytes with R at its end. In one run the client has a large send buffer, and wrote R into it before N was acked. In the other it has a small one, and wrote R after N was acked, just before its turn came.
TCP says nothing of unsent bytes, so the same packets come at the same times. The second run is any client that fills its link, with no fault, and it must be served.
That is so of an S3 body too, and of a pause between two calls that is really a short loss.
