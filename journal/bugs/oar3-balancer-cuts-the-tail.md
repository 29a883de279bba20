# OAR3: the shipped balancer cut the tail off slow downloads

The tester of the fix for [PUNT2](punt2-loss-between-window-probes.md) showed it on real processes, with HAProxy 2.6.12. It was what was left of [DOOR2](door2-balancer-cuts-slow-downloads.md).

**How it showed.** With no fault, a GET got 200 and ended up to 73 KB short of its `Content-Length`. Of 150 sizes, 8 to 13 were cut at a steady 50 kB/s, and 2 to 4 after a pause of 5 s.

**Cause.** HAProxy's 2 s for the next request start when an answer's last byte enters its own buffer, and it closes with that unsent. They bound [EDGE1](edge1-balancer-keeps-lost-clients.md), which loses data, so they cannot be raised.

**Fix.** That of [OAR1](oar1-balancer-holds-a-pipelined-request.md): an answer that the socket may not take at once says `Connection: close`. HAProxy then waits for no next request, and closes only when its buffer is empty. No time-out has changed.

**Tests.** `test/lan`: `ADownloadThatPausesKeepsItsTailBehindABalancer`, which needs `-long`. `cmd/shoal`: `TheShippedBalancerEndsAConnectionWithALargeOrSlowAnswer` checks only the setting.
In the first case, all 150 sizes are now whole, at 50 kB/s and after a pause. So are 297 downloads with small receive buffers and segments, of which 61 were cut.

**Cost.** See OAR1.
