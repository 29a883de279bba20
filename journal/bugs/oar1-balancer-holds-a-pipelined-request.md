# OAR1: the shipped balancer held a pipelined PUT, which then overwrote newer data

The tester of the fix for [PUNT2](punt2-loss-between-window-probes.md) showed it on real processes. The build before that fix had it too.

**How it showed.** With no fault, a client left the reply to a GET of 1 MB unread, and sent a PUT behind it. Another client's PUT was acked. When the first read on, 8 s later, its PUT overwrote the newer one, in 8 cases of 8.
Many short replies did the same, and so did a request whose front-end was stopped for 0.6 s.

**Cause.** HAProxy passes a request on only once the reply before it is out. The front-end has sent all of that reply, so it sees no closed window, and the PUT looks new.

**Fix.** HAProxy cannot tell whether a request is pipelined, so it ends every connection that could hold one. It adds up the bytes of a connection's answers, and the time that it has waited for them.
The answer that passes 24 KiB or 100 ms, or whose length is unknown, says `Connection: close`. Whatever was sent behind it is dropped, and HTTP has the client send that again.
A socket takes 24 KiB even if its client reads nothing. With the least receive buffer that Linux allows, it took 26 KB, and not 32 KB.

`option httpclose` would be simpler, but every small request would then take a connection. More handshakes would have widened [SCULL1](scull1-cut-in-a-handshake-with-the-balancer.md), so that was fixed too.

**Tests.** `test/lan`: `APipelinedPutBehindABalancerUndoesNoAckedPut`, which needs `-long`. `cmd/shoal`: `TheShippedBalancerEndsAConnectionWithALargeOrSlowAnswer` checks only the setting, since CI has no HAProxy.
With HAProxy 2.6.12, the first case now loses nothing. With a loss of 7 s as well, none of 96 PUTs was undone, against 26.

**Cost.** Every GET of over 24 KiB, and every request that takes over 100 ms, is followed by a new connection, with a handshake of TLS if that is used.
These are requests a second from 16 clients, with everything on four cores, in two alternate runs. The bound was then 32 KiB.

| Request | Before | After |
|---|---|---|
| HEAD | 8,536 and 7,685 | 6,349 and 7,174 |
| GET of 1 KB | 7,662 and 5,196 | 4,940 and 4,612 |
| GET of 100 KB | 3,063 and 3,070 | 1,485 and 1,259 |
| GET of 1 MB | 768 and 864 | 666 and 607 |

With the bound of 24 KiB, `shoal bench read --protocol s3 --patterns samples --readers 16` on a busy machine lost 3 and 9% at a mean size of 1 KiB, 33 and 46% at 100 KiB, and 20 and 42% at 1 MiB.
A tenth of the new connections held a port of the client's in `TIME_WAIT`. By that count, one machine would run out of ports at about 4,500 connections a second.
By reading, a client that pipelines after the balancer has closed is reset, and can lose the rest of the answer that it was reading. The SDKs do not pipeline.

**What is left** is part of [EDGE1](edge1-balancer-keeps-lost-clients.md), and was found only by reading. A pipelined request can still be held for 100 ms, or while a front-end is stopped between the head and the end of a short answer.
