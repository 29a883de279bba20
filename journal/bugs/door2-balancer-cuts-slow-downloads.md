# DOOR2: the shipped HAProxy cut slow downloads

**How it showed.** After a fast start, downloads that paused for 8 s, or went on at 20 to 100 kB/s, were cut. At 200 kB/s, straight from a front-end, or with the file of 7fcd523, they were whole. Found by the tester of the fix of [EDGE1](edge1-balancer-keeps-lost-clients.md), which caused it.

**Cause.** Linux applies `tcp-ut` to a closed window too. A slow reader's kernel opens its window only in large steps, which can be over 5 s apart.

**Fix.** `tcp-ut` was there for a client that sends while it still owes an acknowledgement. Over HTTP that is only just after an answer, or after a `100 Continue`. So the S3 port now speaks HTTP, and gives a client 2 s at each of those points.
A download may take any time. Setting `net.ipv4.tcp_retries2` would do too, but HAProxy's file cannot, and an operator who forgot it would lose data.

**Tests.** `test/lan`: `ASlowDownloadEndsThroughABalancer`, which needs `-long`. `cmd/shoal`: `TheShippedBalancerKeepsAClientThatReadsSlowly`. boto3 and rclone were run through it by hand, with odd keys, large metadata and multipart uploads.

**Cost.** An S3 connection that is idle for 2 s is closed. TLS is no longer passed through: HAProxy needs the certificate, which was not tried. Its cost in CPU was not measured.
