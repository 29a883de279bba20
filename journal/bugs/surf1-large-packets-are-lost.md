# SURF1: a request whose large packets are lost for seconds overwrites newer data

**Fixed, except for a front-end that may not filter its sockets.** The tester of the fixes for [LULL1](lull1-back-off-through-two-cuts.md) and [LULL2](lull2-one-way-cut.md) showed it on real processes.

**How it showed.** A path drops a client's packets of over 1,400 bytes, as a wrong MTU does, for 3 or 10 s. The client gives up a WRITE or a PUT, leaves the connection open, and has a newer one acked elsewhere.
Once the path is mended, the old request undoes the new.

**Cause.** Keep-alives and their answers are small, so none was missed, and the connection was never in doubt.

**Fix** (`arrival/missing.go`). There are two signs that bytes are missing.

1. A short request's last packet is small, and arrives out of order. The socket then has nothing to read, but holds memory. A connection is in doubt once such a gap has been open for 1.25 s.
   An earlier attempt counted any gap, however brief, and was left out for aging honest requests.
2. If no packet of the request arrives, the answers to keep-alives still bear the client's next sequence number. No system call shows that, but a socket filter can act on it.
   A connection that has had no byte for 0.7 s gets a filter, the *sieve*, which drops bare acknowledgements from beyond the bytes that have arrived. The client then misses its keep-alives, as in any cut, but [is not reset](yawl2-sieve-resets-a-client-that-probes-its-path.md) for two minutes.

The sieve holds a fixed number, and is lifted when a byte comes. A stopped process cannot lift it, so the front-end, and no longer its kernel, resets such a connection for missed keep-alives.
The first number comes from the saved SYN. Go's listeners use Multipath TCP where the kernel has it, and those save none, so `go.mod` turns that off.

`test/lan/large-packets-are-lost.sh` has PUTs and WRITEs of 2, 2.7, 8 and 64 KB, on connections that have been idle for 0, 1 and 6 s. Of their 24 newer changes, these were undone:

| Loss of | Before | With the gap alone | With both |
|---|---|---|---|
| 3 s | 24 | 9 | 0 |
| 10 s | 24 | 9 | 0 |

**Honest clients on lossy links.** For 45 s, 200 clients each wrote 2 to 64 KB to a file of their own, over NFS or S3, through two front-ends in turn. They paused for up to 1.5 s between writes, and 0.5 s after a refusal.
Packets were lost at random, both ways. Each pair of runs was made side by side, and each cell has the old build first.

| Loss | Writes | Refusals | Broken connections | Slowest write |
|---|---|---|---|---|
| 1% | 10,464 / 10,384 | 1,328 / 1,443 | 47 / 50 | 14.4 / 14.1 s |
| 5% | 8,283 / 8,281 | 4,623 / 4,394 | 163 / 164 | 15.6 / 17.5 s |
| 5% | 7,953 / 7,848 | 4,780 / 4,593 | 180 / 181 | 15.6 / 17.0 s |
| 10% | 6,065 / 5,990 | 5,855 / 5,873 | 274 / 271 | 20.1 / 20.4 s |
| 10% | 5,852 / 6,002 | 5,834 / 5,697 | 285 / 268 | 18.4 / 18.9 s |

No write starved. Both builds refuse many, which is the cost of [KNOWN2](known2-cut-off-from-clients.md)'s fix: one lost keep-alive puts a connection in doubt.

**Tests.** `internal/arrival`: `ARequestWhoseLargePacketsAreLostStaysOld`, `ARequestThatWasLostBeforeTheSieveWasSetStaysOld`, `AGapThatIsSoonFilledAgesNothing`, `AClientWithAByteMissingMissesItsKeepAlives`,
`ASievePassesAClientThatHasLostNothing`, `AStopWithARequestInAQuietSocketEndsNoConnection`. `test/lan`: `LargePacketsThatAreLostOverwriteNothing`, which needs `-long`.

**Cost.** Each time that a connection falls quiet it gets a filter, which took 17 µs for a shorter program, and some kernel memory. Each check of a quiet connection takes one more system call. Throughput was not measured.
With 10,000 connections that each made a call every second, which overloaded the front-end, 38 of 70 writes to a file that had just been written elsewhere were refused, against 11 of 84 before. At 3,000 calls a second, none were.
No format changes.

**What is left.** Without a sieve only the gap is seen, and by reading only if the loss lasts for 2.5 s. Recent kernels, such as 7.3, let only a process with `CAP_NET_ADMIN` filter a TCP socket. The shipped unit [now grants that](leeward1-lossy-link-and-no-filter.md), but the Kubernetes file does not.
Nor is there a sieve after a handshake with a SYN cookie. A front-end [now serves neither case](limit19-guard-off-under-kubernetes.md) beyond loopback. A client's own firewall may refuse a packet before its TCP counts it as sent. A balancer has no sieve for its clients.
`ARequestThatIsLostWholeStaysOldWithoutASieve` and `test/lan`'s `LargePacketsThatAreLostOverwriteNothingWithoutPrivileges` show the first, and are marked as expected to fail.

**Proof.** In one run, every packet of R is lost until the path is mended, and N is acked meanwhile. In the other, the client is idle until that moment, and then sends R.
In both, keep-alives are answered, and R's bytes come at the same time. The answers differ only in a sequence number, which the kernel shows to no process but through a filter. If the loss is in the client's machine, or before a balancer, not even that differs.
R must land in the second run, so it does in the first. After a SYN cookie a filter is allowed, but the kernel has kept no first sequence number to compare with. A large probe would not do: it is the client's packets that must be large, and only a ping can ask for those, which firewalls drop.
