# RIM2: on a routed network, all floating addresses moved to a front-end that was cut off

**How it showed.** The tester of [EDGE3's fix](edge3-deaf-holder.md) put the clients beyond a router, but for one that shared a switch with a front-end. That switch lost its uplink.
The two other front-ends stepped down, and no address answered the clients beyond the router. On 4766841, two of the three did.

**Cause.** That fix. A router ranked below a client, so the one client that the cut-off front-end heard outdid it.

**Fix.** The router that leads to a recent client counts as a client.

**Tests.** `internal/floating`: `TestThoseThatHearTheClientsRouterKeepTheirAddresses`. `test/lan` has the case above.

**Cost, and limits.** Up to 16 look-ups of a route for each round of ARP requests; not measured. A front-end that still hears its clients' router keeps its addresses, even if that router is cut off with it.
Addresses follow the clients that are known: front-ends that have had none since they started still yield to one that is cut off with a client.

**Still open.** That last case is. To ARP it looks just like EDGE3's, in which the front-ends that hear only a switch are the ones that are cut off, and must yield.
`TestThoseThatHaveHadNoClientKeepTheirAddressesFromOneThatIsCutOff` shows it, and is marked as expected to fail.

Two rules were weighed, and not built. If one that has had no client never yielded, a front-end that starts in the wrong VLAN would keep its addresses for good.
If its default router counted as a client, so would one on a routing switch that has lost its uplink. Each only trades this bug for EDGE3. To tell the two apart, the operator would have to name a host beyond the router.
