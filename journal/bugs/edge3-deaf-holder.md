# EDGE3: a front-end that was cut off from its clients kept its floating addresses

**How it showed.** The review of 7fcd523 took a front-end's port out of the clients' bridge, and left it its carrier. Its address was dead for all of 45 s.

**Cause.** The only check of the port was for its carrier.

**Fix.** Each front-end keeps a *contact*: a host that answers its ARP requests. It names that in its record as a member, and the others ask it too (`floating/hearing.go`).
One that finds no contact as good as another's, for eight requests in a row, treats that like a lost carrier. So if all are cut off, all keep their addresses.

A client is the best contact, then any other host, and then another front-end's floating address. The first attempt had no rank for clients, and failed the case above: the bridge's own machine still answered on the cut port.

**Tests.** `internal/floating`: `TestAddressesLeaveThoseThatHearLessThanOthers`. `test/lan` has the case above.

**Cost, and limits.** About three ARP requests a second from each front-end, and up to nine while it looks for a contact. A member's record has 5 more bytes, which earlier builds ignore.
It shows only a cut that ARP shows: a firewall, or a fault beyond the router, goes unnoticed. So does a cut that leaves the front-end one client, or one of only two front-ends that have met no other host.

**The second fix.** Front-ends also ping (`floating/pings.go`).

- By default each pings one floating address of another. It yields if none answers, although one that answers a third front-end's pings does answer its ARP requests. Only a filter explains that.
- With `--floating-check`, it yields if no named host answers it while one answers another. That covers a fault beyond the router, and a cut that leaves it a client. No default [can](rim2-addresses-moved-to-the-cut-off.md).

Two simpler defaults were rejected on paper. To ping the ARP contact would have 80 front-ends ping one router, which may limit its replies, and addresses would move at random.
To yield to anybody whose pings are answered would flap for ever where all front-ends but one drop pings: that one alone gets no reply. So the record names the address that answers.

`internal/floating`: `AddressesLeaveOnlyThoseThatAFirewallSetsApart`. `test/lan`: `AnAddressLeavesAHolderBehindAFirewall` and `AddressesFollowTheCheckOfAHostBeyondARouter`.
It costs about three pings a second from each front-end, as many again for each named host, and 5 more bytes in its record, which earlier builds ignore.

**Still open.** A firewall that passes pings goes unnoticed: `AnAddressLeavesAHolderWhoseFirewallPassesPings` is marked. So by default does any firewall where there is no third front-end to compare with.
Front-ends could try each other's ports. That was not built: a firewall that admits only clients would look like a fault, and those connections would pass for clients in the dating of requests.
