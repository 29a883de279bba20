# OAR3: the shipped balancer cuts the tail off slow downloads

**Still open.** The tester of the fix for [PUNT2](punt2-loss-between-window-probes.md) showed it on real processes, with HAProxy 2.6.12. It is what is left of [DOOR2](door2-balancer-cuts-slow-downloads.md).

**How it shows.** With no fault, a GET gets 200 and ends up to 73 KB short of its `Content-Length`. The bytes that arrive are right. Of 150 sizes, 8 to 13 were cut at a steady 50 kB/s, and 2 to 4 after a pause of 5 s.
None was cut without the balancer, after a pause of 1 s, or with `timeout http-keep-alive` and `timeout http-request` at 60 s.

**Cause,** which is inferred. Those time-outs of 2 s start when the last byte enters HAProxy's own buffer, and it closes with that unsent.

**No fix has been tried.** The 2 s are what bounds [EDGE1](edge1-balancer-keeps-lost-clients.md), which loses data, so they cannot simply be raised.

**Test.** None yet.
