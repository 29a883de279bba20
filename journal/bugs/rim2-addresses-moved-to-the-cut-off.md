# RIM2: on a routed network, all floating addresses moved to a front-end that was cut off

**How it showed.** The tester of [EDGE3's fix](edge3-deaf-holder.md) put the clients beyond a router, but for one that shared a switch with a front-end. That switch lost its uplink.
The two other front-ends stepped down, and no address answered the clients beyond the router. On 4766841, two of the three did.

**Cause.** That fix. A router ranked below a client, so the one client that the cut-off front-end heard outdid it.

**Fix.** The router that leads to a recent client counts as a client.

**Tests.** `internal/floating`: `TestThoseThatHearTheClientsRouterKeepTheirAddresses`. `test/lan` has the case above.

**Cost, and limits.** Up to 16 look-ups of a route for each round of ARP requests; not measured. A front-end that still hears its clients' router keeps its addresses, even if that router is cut off with it.
Addresses follow the clients that are known: front-ends that have had none since they started still yield to one that is cut off with a client. So do those whose clients are all cut off with it.

**The last fix.** An operator can name hosts among the clients, with `--floating-check`. A front-end whose pings one of them answers never yields, and one that reaches none yields to it.
`internal/floating`: `AddressesGoToThoseThatReachACheckHost`. `test/lan`: `AddressesFollowTheCheckOfAHostBeyondARouter`.

**Proof that the front-ends cannot tell by themselves.** The clients' network splits. Front-end A is on one side with a host that has been its client. B is on the other with a router, and has had no client.
An address answers on only one side, and the next client has sent nothing yet.

- Run 1. It is A's switch that has lost its uplink. The other clients are beyond the router, so B must hold the address.
- Run 2. It is B's, a routing switch. The other clients are on A's side, so A must.

Until a client sends, every probe has the same answer in both runs. Nor does the first ARP request for the address settle it: in the other run, a monitor on the cut side sends the same one.
Likewise a front-end whose router drops its clients' packets hears just what one with idle clients does.
`TestThoseThatHaveHadNoClientKeepTheirAddressesFromOneThatIsCutOff` is run 1, and stays marked.

Two rules were weighed, and not built. If one that has had no client never yielded, a front-end that starts in the wrong VLAN would keep its addresses for good.
If its default router counted as a client, so would one on a routing switch that has lost its uplink. Each only trades this bug for EDGE3.

**A second fix, undone.** Front-ends that had had no client were made to take their share back when they overheard a request for a floating address. That brought the addresses back for the first clients.
But it [took addresses away from clients that were using them](kedge1-monitor-draws-addresses.md), which is worse.
