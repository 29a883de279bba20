# YAWL2: a client that finds a wrong MTU by itself could never write

Found by a tester of the fix for [SURF1](surf1-large-packets-are-lost.md), which caused it.

**How it showed.** A path always dropped packets of over 1,400 bytes, and the client had `net.ipv4.tcp_mtu_probing=1`. A WRITE of 64 KB used to take 6.5 s, after which that connection used smaller packets.
Now each connection was reset after 5.2 s, and the next began with large packets again.

**Cause.** The sieve dropped the client's answers to keep-alives, so it seemed to be out of reach.

**Fix** (`noteDrops`, in `arrival/missing.go`). A connection is not reset while its socket's count of dropped packets shows that the client still answers. It stays in doubt, which is what protects newer data.
The kernel resets it after 127 keep-alives.

**Tests.** `internal/arrival`: `AClientThatOnlyTheSieveHidesIsNotReset`. The tester's WRITEs take as long as they used to. `test/lan/large-packets-are-lost.sh` undoes nothing with losses of 3, 7 and 15 s, and a client that is cut off is still reset within 5 s.

**Cost.** By reading, the count also has packets that TCP itself drops. So a client that does not hear the front-end, and sends keep-alives of its own, can stay connected and in doubt for those two minutes. No format changes.
