# Floating addresses

**Problem.** An NFS client knows one address, and must carry on within 3 s of losing its front-end. Moving the address
turned out to be the easy part; the time goes in what the client does next.

Figures are the longest wait between two synced writes, single runs on a busy machine, from
`go test ./cmd/shoal -run FloatingAddress -v`, with `-linux-client` for Linux 6.1.

| Fault | Linux, address on the interface | Linux, on the anchor | Go client, no prompts | Go client |
|---|---|---|---|---|
| Kill | 3.27 s | 1.65 s | 3.18 s | 2.06 s |
| Freeze | 1.78 s | 1.73 s | 2.03 s | 1.89 s |
| SIGTERM | 0.76 s | 0.68 s | 15.12 s | 0.81 s |
| Cut from the enclosures | 1.80 s | 1.75 s | | 1.96 s |
| Cut from the clients | hung: see below | 1.66 s | | 2.01 s |

**A kill was the slowest fault, not the fastest.** The kernel resets the connections, the client reconnects at once, is
refused, and sleeps 3 s, however soon the address moves. Dropping its SYN instead would give retries at 1 s and 3 s, which is
no better. So the addresses live on a tun device that dies with the process, before its sockets do, and every fault looks
the same to a client: silence, then a prompt. This leans on the order in which Linux releases a dead process's files, which
nothing promises. If that changes, the first column is what we get.

**Prompts.** A client whose request was acknowledged sends nothing more, and one whose request was not backs off. The heir
sends each a bare ACK, as CTDB does, and so needs the connections on the media. A holder writes them when they have changed,
at most five times a second; writing before serving would put a CAS in front of every connection.

**What failed.** The hang: an address came back to a front-end that had earlier closed the client's connection while it could not
send. Linux reconnects from the same port, so its packets presumably met the lingering socket, not a reset. NFS connections to
floating addresses now never linger, and the same sequence passes.

**Break before make.** Letting the heir answer first would make a planned move nearly free. But the client would then repeat a WRITE,
and send a newer one, while the first copy is still young enough to overwrite both. The half second of quiet is the price of promise 3.

**Spreading.** Rendezvous hashing was the obvious choice, and is not even with two addresses to a front-end. Each front-end instead
works out the same minimal change from the claims. In the simulator, with 80 front-ends and 160 addresses, eight kills in turn
were each repaired in 1.7 to 2.5 s, and watching the pool cost a front-end 15 Ops and 240 bytes a second. At first two of the eight
moved an address too many: a front-end that had not yet noticed the death saw the dead one stripped by the others, and began to give it
one. Now nothing is given to an heir that missed the last heartbeat.

**Who may judge.** Silence counts only for a front-end that has itself been steady for 0.9 s. Addresses are renewed on the strength of
heartbeats, not of reading the claims: a slow tree must not take them down.

**What is left.** A connection that the old holder never recorded gets no prompt. IPv6 would need neighbour advertisements.
