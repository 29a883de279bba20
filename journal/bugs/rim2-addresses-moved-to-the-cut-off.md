# RIM2: on a routed network, all floating addresses moved to a front-end that was cut off

**How it showed.** The tester of [EDGE3's fix](edge3-deaf-holder.md) put the clients beyond a router, but for one that shared a switch with a front-end. That switch lost its uplink.
The two other front-ends stepped down, and no address answered the clients beyond the router. On 4766841, two of the three did.

**Cause.** That fix. A router ranked below a client, so the one client that the cut-off front-end heard outdid it.

**Fix.** The router that leads to a recent client counts as a client.

**Tests.** `internal/floating`: `TestThoseThatHearTheClientsRouterKeepTheirAddresses`. `test/lan` has the case above.

**Cost, and limits.** Up to 16 look-ups of a route for each round of ARP requests; not measured. A front-end that still hears its clients' router keeps its addresses, even if that router is cut off with it.
Addresses follow the clients that are known: front-ends that have had none since they started still yield to one that is cut off with a client. So do those whose clients are all cut off with it.

**Still open.** Those last cases are. To ARP they look just like EDGE3's, in which the front-ends that hear only a switch are the ones that are cut off, and must yield.
`TestThoseThatHaveHadNoClientKeepTheirAddressesFromOneThatIsCutOff` shows the first, and is marked as expected to fail.

Two rules were weighed, and not built. If one that has had no client never yielded, a front-end that starts in the wrong VLAN would keep its addresses for good.
If its default router counted as a client, so would one on a routing switch that has lost its uplink. Each only trades this bug for EDGE3. To tell the two apart, the operator would have to name a host beyond the router.

**A second fix, undone.** Front-ends that had had no client were made to take their share back when they overheard a request for a floating address. That brought the addresses back for the first clients.
But it [took addresses away from clients that were using them](kedge1-monitor-draws-addresses.md), which is worse.
