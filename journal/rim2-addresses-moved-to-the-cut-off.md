# RIM2: on a routed network, all floating addresses moved to a front-end that was cut off

**How it showed.** The tester of [EDGE3's fix](edge3-deaf-holder.md) put the clients beyond a router, but for one that shared a switch with a front-end. That switch lost its uplink.
The two other front-ends stepped down, and no address answered the clients beyond the router. On 4766841, two of the three did.

**Cause.** That fix. A router ranked below a client, so the one client that the cut-off front-end heard outdid it.

**Fix.** The router that leads to a recent client counts as a client.

**Tests.** `internal/floating`: `TestThoseThatHearTheClientsRouterKeepTheirAddresses`. `test/lan` has the case above.

**Cost, and limits.** Up to 16 look-ups of a route for each round of ARP requests; not measured. A front-end that still hears its clients' router keeps its addresses, even if that router is cut off with it.

**The second fix.** Front-ends that had had no client since they started still yielded to one that was cut off with a client, and stayed out when their own first clients came.
To ARP that looks just like EDGE3, in which the front-ends that hear only a switch are the ones that are cut off, and must yield. So they still yield, which harms nobody while nobody else wants an address.
But they now listen for *calls*: ARP requests for a floating address, and SYNs to one (`floating/calls.go`). A call brings their share back for 70 s, and the first client to connect makes that last.

Two simpler rules were weighed, and not built. If one that has had no client never yielded, a front-end that starts in the wrong VLAN would keep its addresses for good.
If its default router counted as a client, so would one on a routing switch that has lost its uplink.

**Its tests.** `internal/floating`: `AddressesReturnToThoseThatHaveHadNoClientWhenOneCalls` and `CallsThatBringNoClientKeepNoAddress`. `test/lan`: `AddressesReturnForTheFirstClientsAfterACut`.
They replace a marked test in which no client ever came, and which wanted the addresses to stay all the same.

**Its cost.** The first client waits about 4 s. The share that comes back need not be the one that left, and the cut-off front-end keeps its own.
A front-end that has had no client, and really is cut off, holds its share for 70 s after each call on its side. That may be a switch that refreshes its cache, or a front-end of an earlier build that looks for a contact.
New ones mark their requests, by giving their own hardware address as the target's. A front-end that hears calls, but has no contact at all, stays out: it may be unable to answer.

**Still open.** Front-ends that have had clients, and have lost them all to the other side of the cut, heed no calls. Clients that first come afterwards wait.
`AddressesReturnToThoseThatHaveLostTheirClientsWhenOthersCall` shows that, and is marked as expected to fail.
One condition in `isCalled` leaves them out, on purpose. Every front-end of a busy cluster that loses its uplink is in that state, and a monitor that pings the pool from its rack would keep its addresses there for good, away from clients that are using them.
