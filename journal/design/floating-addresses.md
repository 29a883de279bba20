# Floating addresses

*2027-01-04. In force.* Front-ends claim addresses from a pool, and take over those of one that has fallen silent. The addresses live on a device that dies with the process,
and the new holder prompts each client to reconnect.

**Commits.** 153213b has the pool. ee235ed and 1590559 mend it. The table's losing variants have no commits of their own.

**Problem.** An NFS client knows one address, and must carry on within 3 s of losing its front-end. Moving the address
turned out to be the easy part; the time goes in what the client does next.

Figures are the longest wait between two synced writes, single runs on a busy machine, from
`go test ./cmd/shoal -run FloatingAddress -v`, with `-linux-client` for Linux 6.1. The second and fourth columns of figures are what was built. The tun device and the prompts are explained below.

| Fault | Linux, address on the interface | Linux, address on the tun device | Go client, no prompts | Go client |
|---|---|---|---|---|
| Kill | 3.27 s | 1.65 s | 3.18 s | 2.06 s |
| Freeze | 1.78 s | 1.73 s | 2.03 s | 1.89 s |
| SIGTERM | 0.76 s | 0.68 s | 15.12 s | 0.81 s |
| Cut from the enclosures | 1.80 s | 1.75 s | | 1.96 s |
| Cut from the clients | hung: see below | 1.66 s | | 2.01 s |

**A kill was the slowest fault, not the fastest.** When a front-end is killed, its kernel resets the connections. The client reconnects at once, is
refused, and sleeps for 3 s, however soon the address moves. Dropping its SYN instead would give retries at 1 s and 3 s, which is
no better.

So the addresses live on a tun device, which the code calls the *anchor*. It dies with the process, before the process's sockets do. Every fault then looks
the same to a client: silence, and then a prompt. This relies on the order in which Linux releases a dead process's files, which
nothing promises. If that order changes, we get the first column of figures.

**Prompts.** A client does not notice by itself that its address has moved. If TCP had acknowledged its request, it sends nothing more; if not, it backs off. So the new holder
sends each client a bare ACK, as Samba's CTDB does. The client answers, gets a reset, and reconnects. For that, the list of connections must be on the drives.
A holder writes the list when it has changed, at most five times a second. Writing it before serving would put a CAS in front of every connection.

**What failed.** In the run that hung, an address came back to a front-end that had earlier closed the client's connection while it could not
send. Linux reconnects from the same port, so its packets presumably met the lingering socket, and got no reset. NFS connections to
floating addresses now never linger, and the same sequence passes.

**Break before make.** While an address moves, there is half a second in which nobody holds it. Letting the new holder answer first would make a planned move nearly free. But the client would then repeat a WRITE,
and send a newer one, while the old holder still had the first copy. That copy would be too young to be [refused as old](stale-requests.md), and could overwrite both.
So the half second is the price of the promise that a paused front-end overwrites nothing newer.

**Spreading.** Rendezvous hashing was the obvious choice, but it spreads unevenly when there are only two addresses for each front-end. Instead, every front-end
reads the present claims, and works out the same smallest change that evens them. In the simulator, with 80 front-ends and 160 addresses, eight kills in turn
were each repaired in 1.7 to 2.5 s, and watching the pool cost a front-end 15 Ops and 240 bytes a second. At first, two of the eight
kills moved one address too many. A front-end that had not yet noticed the death saw that the dead one had no addresses left, and began to give it
one. Now nothing is given to a front-end that missed its last heartbeat.

**Who may judge.** A front-end may judge another silent only if it has itself been running steadily for 0.9 s. It keeps its own addresses for as long as its
heartbeats succeed, whether or not it can read the claims. Otherwise a slow metadata tree would take the addresses down.

**What is left.** A connection that the old holder never recorded gets no prompt. IPv6 would need neighbour advertisements.
