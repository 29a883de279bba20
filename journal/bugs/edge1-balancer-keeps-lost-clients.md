# EDGE1: behind the shipped HAProxy, a request that its client gave up destroyed newer objects

**How it showed.** A client was cut off for 10 s, and gave up its PUTs and DELETEs. Another machine put newer objects. When the network returned, 27 to 32 of 32 were replaced or gone. Found by the review of 7fcd523.

**Cause.** A front-end finds out that a client has been out of reach, but behind a balancer it sees only the balancer. `deploy/haproxy.cfg` probed no client, so TCP delivered the old requests, and they looked new.

**Fix.** HAProxy probes an idle client each second, and resets it if one probe is lost. No probes are sent while bytes go unacknowledged. On the NFS port `tcp-ut` sees to that, and on the S3 port [two time-outs of HTTP](door2-balancer-cuts-slow-downloads.md).
Each takes 2 s. The first fix took 5 s. docs/operating.md asks that of any balancer.

**Tests.** `cmd/shoal`: `TheShippedBalancerDropsClientsThatAreOutOfReach` checks only the settings, since CI has no HAProxy. `test/lan`: `AShortCutBehindABalancerUndoesNoAckedPut`, which needs `-long`.
With HAProxy 2.6, a cut of 3 s lost 12 objects of 12 under the first fix, and cuts of 2.1 and 3 s now lose none. The NFS port was not tried.

**Cost.** A client that is out of reach for 2 s, or whose one probe is lost, must connect again.

**What is left.** After a cut of under 2 s, a request that was given up can still land. `ACutOfUnderASecondBehindABalancerUndoesNoAckedPut` shows that, and is marked as expected to fail.
What is left of [OAR1](oar1-balancer-holds-a-pipelined-request.md) is counted here too.

**Proof.** A front-end sees only the balancer's connection. In one run the client sends R, and the network or the balancer holds it until N has been acked. In the other the client sends R after N, and it is passed on at once.
The balancer's kernel answers keep-alives in both, even if its process is paused, and the same bytes reach the front-end at the same time. R must land in the second run, so it does in the first.
That covers a pipelined request that the balancer has held too.

Nor can a balancer be set up to tell them apart. It gets the same bytes at the same instant as it would from an honest client, [as a front-end does](known2-cut-off-from-clients.md), and passes them on before a close that follows them can have come.
Linux sends no keep-alive sooner than after a second, and gives none less than a second to be answered. Shorter time-outs would move the bound for S3, and refuse clients that are only slow, but a request that is lost once comes 200 ms late under any of them.

## LIMIT21: a balancer that only forwards packets

The proof covers only a balancer that ends its clients' TCP. So the same script was run through nftables, which translated each connection to one of three front-ends. The kernel at hand had no IPVS.

| Cut | Newer objects lost of 12, through HAProxy | Through nftables |
|---|---|---|
| 0.8 s | 12 | 0, in two runs |
| 1.6 s | 4 | 0 |
| 3 s | Not run again | 0 |

A front-end then sees its client's own packets, and is as well off as with no balancer. [KNOWN2](known2-cut-off-from-clients.md) remains.
`test/lan`: `AShortCutBehindAForwarderOfPacketsUndoesNoAckedPut`, which needs `-long`, has the rules.

They were not shipped in HAProxy's place. They check no front-end's health, so a third of new connections would hang once one had died. Their translation of the source also hides the clients from the exports.
IPVS with keepalived should do both, but could not be run.

## No proxy is shipped

The proof says that no settings can mend a proxy, so the file has left `deploy/`, and the manual says to use none. It is now `test/lan/haproxy.cfg`, for the tests of the PROXY header and of native mounts, and for the marked test of this proof.
The tests of its settings alone have gone. The manual gives floating addresses, or a forwarder that preserves its clients' addresses.

We meant to recommend any forwarder, and a new case of the test refused that. These runs were on a very busy machine:

| Newer objects lost of 12 | Cut of 0.8 s | The same, once "100 Continue" is acknowledged | 1.6 s | 3 s |
|---|---|---|---|---|
| HAProxy | 4 | Not run | 0, 4 | Not run |
| nftables, hiding the clients | 4 | 0, 4 | 0, 0 | 0 |
| nftables, preserving their addresses | 0 | 0 in five runs | 0 | 0 |
| A floating address | 0, 0 | 0, 0 | 0, 0 | 0 |

A front-end finds a cut of under 1.3 s only by [probing a client](known2-cut-off-from-clients.md), and behind a forwarder that hides them it probes the forwarder. That is inferred from the table, and was not traced.
Our first guess was a late acknowledgement alone. A pause of 250 ms before the cut showed nothing, since a keep-alive then fell into it, and one of 60 ms gave the middle column.

`AShortCutUndoesNoAckedPut` has the last two rows, and takes the place of the test whose forwarder hid the clients.

**Not built.** A forwarder of our own, with health checks. It needs the front-ends' replies routed through it, which no file of ours can arrange. Where that can be done, addresses can usually float.

**Price.** A site that has neither one Ethernet segment nor such a balancer has no file to start from. Its NFS clients outlive a front-end only through the native mount.

**It stays an open bug.** A front-end cannot date such a request, but could refuse changes that it knows to have come through a proxy, as by a PROXY header or `X-Forwarded-For`. That was not built.
