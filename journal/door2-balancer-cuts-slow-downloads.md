# DOOR2: the shipped HAProxy cuts slow downloads

**How it showed.** After a fast start, downloads that paused for 8 s, or went on at 20 to 100 kB/s, were cut. At 200 kB/s, straight from a front-end, or with the file of 7fcd523, they were whole. Found by the tester of the fix of [EDGE1](edge1-balancer-keeps-lost-clients.md), which caused it.

**Cause.** Linux applies `tcp-ut` to a closed window too. A slow reader's kernel opens its window only in large steps, which can be over 5 s apart.

**Still open.** EDGE1 lost data, so its fix stays. With `net.ipv4.tcp_retries2` at 3 in place of `tcp-ut`, both this case and EDGE1's passed. But HAProxy's file cannot set that.

**Test.** `test/lan`: `ASlowDownloadEndsThroughABalancer`, marked as expected to fail.
