# EDGE3: a front-end that was cut off from its clients kept its floating addresses

**How it showed.** The review of 7fcd523 took a front-end's port out of the clients' bridge, and left it its carrier. Its address was dead for all of 45 s.

**Cause.** The only check of the port was for its carrier.

**Fix.** Each front-end keeps a *contact*: a host that answers its ARP requests. It names that in its record as a member, and the others ask it too (`floating/hearing.go`).
One that finds no contact as good as another's, for eight requests in a row, treats that like a lost carrier. So if all are cut off, all keep their addresses.

A client is the best contact, then any other host, and then another front-end's floating address. The first attempt had no rank for clients, and failed the case above: the bridge's own machine still answered on the cut port.

**Tests.** `internal/floating`: `TestAddressesLeaveThoseThatHearLessThanOthers`. `test/lan` has the case above.

**Cost, and limits.** About three ARP requests a second from each front-end, and up to nine while it looks for a contact. A member's record has 5 more bytes, which earlier builds ignore.
It shows only a cut that ARP shows: a firewall, or a fault beyond the router, goes unnoticed. So does a cut that leaves the front-end one client, or one of only two front-ends that have met no other host.

**Still open.** Those cases are. `test/lan`'s `AnAddressLeavesAHolderBehindAFirewall` shows the first, and is marked as expected to fail.
No fix was tried. To a front-end, clients that a firewall keeps away look like clients that are idle. To move addresses on weaker signs [has done more harm than good](kedge1-monitor-draws-addresses.md).
