# OPS6: one server that lost large packets all but stopped the cluster

**How it showed.** The review of 7fcd523 let one of eight servers pass only small packets, as a wrong MTU does. From 5 to 31 PUTs of 1 MiB were acked in 15 s, against about 170 with that server dead. Status did not name it.

**Cause.** A stuck connection failed its path only after 30 s, since pings were answered. One more ping then brought the path back, within 10 ms.

**Fix.** A *trial* is a burst of 1,024 pings on a new connection. It fills large packets both ways, waits for no drive, and needs no new verb (`fabric/tcp/trial.go`).
A connection that is silent for a second has its server tried. The path fails if that fails twice, and the other server passes in between. While another path is up, a server returns only once it has passed.

**Tests.** `internal/fabric/tcp`: `AServerThatLosesLargePacketsIsLeftOutUntilItIsMended`. The case above is `go test ./test/faults/hardware -run OneBadServer -bad-server`. It now acked 168 PUTs, against 169 with the server dead, in one run.

**Cost.** Large writes wait about 5 s before a front-end leaves such a server out. A trial is 88 KiB. It is made when a server returns, and every 5 s while a connection to it is silent, as for a slow drive.
