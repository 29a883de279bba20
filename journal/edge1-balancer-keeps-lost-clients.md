# EDGE1: behind the shipped HAProxy, a request that its client gave up destroyed newer objects

**How it showed.** A client was cut off for 10 s, and gave up its PUTs and DELETEs. Another machine put newer objects. When the network returned, 27 to 32 of 32 were replaced or gone. Found by the review of 7fcd523.

**Cause.** A front-end resets a client that has been out of reach for 5 s, but behind a balancer it sees only the balancer. `deploy/haproxy.cfg` probed no client, so TCP delivered the old requests, and they looked new.

**Fix.** HAProxy probes idle clients, and `tcp-ut` ends a connection whose bytes go unacknowledged, during which no probes are sent. Either takes 5 s. docs/operating.md asks that of any balancer.
**What remains:** after a cut of under 5 s, a request that was given up can still land through a balancer, which hides from the front-end both the cut and the close. `test/lan` shows that in `AShortCutBehindABalancerUndoesNoAckedPut`, marked as expected to fail.

**Test.** `cmd/shoal`: `TheShippedBalancerDropsClientsThatAreOutOfReach` checks only the settings, since CI has no HAProxy. The case above was run again by hand, with HAProxy 2.6 in network namespaces, and lost nothing.

**Cost.** A client that is out of reach for 5 s must connect again. Linux applies `tcp-ut` to a closed window too, so a download whose client reads nothing for 5 s is cut. The file says how to avoid that with a sysctl.
