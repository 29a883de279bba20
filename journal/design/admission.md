# Admission: connections and memory

2027-01-05. In use. All the ports of a front-end share one table of connections, which makes room for a new connection by
closing an old one of a stranger. Requests that have shown their rights wait for one budget of memory, shared by NFS and S3.

**Commits.** The winner is in 6c8090a, and the code from before it is at 0f42d24. The losing variants are not in the history.

## The problem

A *stranger* is a connection that has not yet shown any rights. NFS had a budget of memory, but drew on it before it knew who was calling: the four bytes that begin an RPC fragment reserved 2 MiB.
S3 had no budget, and no port limited its connections. `test/siege` now holds 10,000 hostile connections open to a real
front-end, while an honest client checks `/healthz` and writes and reads a mebibyte over each protocol, on new connections. We call that a *visit*. "Resident" is the front-end's resident memory.

| `go test -v ./test/siege`, 6 cores, one run each | Before: slowest visit | Resident | After: slowest visit | Resident |
|---|---|---|---|---|
| Strangers at the NFS port | **failed after 10 s** | 311 MiB | 0.13 s | 257 MiB |
| At the S3 port | 0.24 s | 440 MiB | 0.31 s | 298 MiB |
| At the admin port | 0.11 s | 409 MiB | 0.15 s | 294 MiB |
| At NFS and S3, an eighth of them with 60 KiB of unfinished header | **failed** | **1,664 MiB** | 0.54 s | 323 MiB |
| With a key or a file handle, starting large transfers | **failed** | **1,513 MiB** | 1.9 s | 836 MiB |

## The options

Only the last was built.

- **Refuse connections beyond a limit.** Whoever comes first then keeps everybody else out.
- **A limit for each address.** The main job has 2,000 honest connections from one address, and behind a proxy so do the attackers.
- **Let everybody queue for the budget, and drop those who stall.** NFS did this. Each stalled caller costs the queue two
  seconds, and a stranger can join it any number of times.
- **Treat strangers and clients with rights in opposite ways.** Nobody waits for a stranger: a new connection pushes out an old
  one, so an honest client need only send its first request before some 5,000 more connections arrive. A client with rights is
  never dropped for being one of many: it waits, and takes turns with other hosts or keys.

Over NFS, rights mean a genuine file handle from an admitted host. The address alone would admit every user of that host.
A stranger's call is still answered, from its first 2 KiB, because a client whose export was removed must hear so.

`net/http` builds a header's map before any handler runs. So the table charges a connection 25 bytes for each byte of an
unfinished header, at the moment when it is asked for more. A header that comes in one piece costs nothing.

An S3 request is charged a fixed amount of memory, by its kind and declared length. Those amounts are estimates: a listing of 1,000 very long names takes
several times what it is charged. Memory is still bounded, because there is a limit both to the number of such requests and to the size of each.

## What it costs

One front-end on 6 cores, drives in memory, before and after in turn. Other work was running on the machine.
While it was busier, the stall over NFS ranged from 1.85 to 3.86 s before, and from 2.07 to 3.57 s after.

| | Before | After |
|---|---|---|
| `bench train --writers 2000 --size 2GiB --interval 1s`: stall over NFS, s | 1.92, 1.96, 1.93 | 1.89, 1.86, 1.95 |
| The same over S3, s | 2.40, 3.33, 4.15, 2.25 | 2.30, 2.31, 3.67, 2.15 |
| Resident during that, MiB | 753 to 793 | 635 to 663 |
| S3, `--size 4GiB --rounds 1 --timeout 3s`: stall, s | 5.65 | 5.24 |
| `bench creates --protocol s3 --kinds rank --spreads one --duration 2s`, a second | 42,982, 44,120, 45,550 | 32,629, 42,789, 42,208 |

The queue of uploads serves the newest first once it is long, for the same reason as [the gate](overload.md) behind it.

## Long headers on a starved machine

The table bounded the memory of strangers' headers, but not the time spent on them. `TestStrangers/long_headers` failed once on a
busy machine, and fails beside 100 busy loops on the same 8 cores, which leave the front-end less than one. Even without the loops, `perf` put
64% of the front-end's time in parsing header fields. Go runs goroutines in turn, so each step of an honest request waited for all
the parsers: the PUT was sent at once, and answered after 6.6 s or more. The accept loops waited likewise, and the listen queues overflowed,
but that cost a connection only 1 s. Little time went in the periodic poll of all sockets, or in pushing connections out of the table.

| Beside the 100 loops | Slowest visit, in each run |
|---|---|
| Before | **failed after 10 s**, twice |
| Beyond 8 KiB, one header at a time yields to the scheduler before each read | **failed after 10 s** |
| The same beyond 4 KiB | 8.0 s |
| Beyond 4 KiB, all strangers' headers share one read in 10 ms | 3.4 s, 2.4 s |
| The same beyond 8 KiB | 4.1 s, 5.7 s, 9.0 s |
| **The same beyond 8 KiB or 512 fields** | 1.4 s, 1.0 s, 1.4 s, 3.5 s |

Yielding was not enough, since the parsers still took all the time that there was. We chose 8 KiB because Amazon's S3 accepts no longer
header, so a client that works there never waits. Under TLS the fields cannot be counted. There the limit on length must also allow for a whole TLS record, which may hold the start of the body too.
The rate of short headers and of TLS handshakes is still not limited.

## The kernel's socket buffers

A stranger could make its socket's buffers grow to 11 MB, and leave them full. So they are now locked at their first size until it shows rights, and the same test
then leaves 63 KB in them. A client with rights could still fill its buffers. The budget did not notice, because a reply is charged only until it has been handed to the kernel.
On each connection we sent one signed GET of 1 MiB, and read nothing. `ss` showed what the front-end's sockets then held.

| | Connections | Untaken replies | A visit with another key |
|---|---|---|---|
| Before | 3,000 | 2,895 MiB, which is 1 MiB each. We did not try more, since `tcp_mem` was 12 GiB for the whole machine | not tried |
| After | 10,000 | 2,116 MiB | at most 0.24 s |

The table now adds the buffers up four times a second. Beyond a limit, every connection is treated as a stranger's. Replies on a closed connection
count for a minute, after which the kernel drops them. Otherwise `Connection: close` would get round the limit.

- **Resetting the fullest connections** would punish a checkpoint, whose uploads wait in just those buffers.
- **Shrinking receive buffers** makes the kernel drop bytes. The client resends them after a back-off, and they then look new. But the promise that a paused front-end overwrites nothing newer rests on [knowing their age](dating-requests.md).
  So it is the size of those buffers that is limited, and not their contents.

2,000 honest writers on one front-end do reach the limit on receive buffers, and we saw no cost. With `bench train --writers 2000 --size 4GiB --rounds 1 --interval 1s`
on 5 cores of a busy machine, before and after in turn, the stall over S3 was 11.7, 11.8 and 9.7 s against 9.7, 10.7 and 9.1 s. Over NFS it was 7.5, 7.1 and 6.9 s against 8.1, 6.3 and 5.8 s.

## What is left

A GET that the kernel will not take holds its memory until it is found stalled. So in that attack, a visit with the attackers' own key timed out after 10 s.
A closed connection may leave 128 KiB behind uncounted, for as long as the kernel keeps such orphans.

An upload that waits keeps its unread bytes there, until its client is seen to have left. With `--size 8GiB --timeout 3s` over S3 on one front-end, while
another benchmark shared its cores, the machine reached `net.ipv4.tcp_mem` and the checkpoint never finished, before this change or after it.
Most of that memory was probably the benchmark's own. At `--size 4GiB --writers 2000` on 4 cores, `ss` showed at most 429 MiB unread in the front-end's sockets,
and at that moment 4,473 MiB unsent in its clients'. All five runs finished, in 10.6 to 12.6 s, and no connection was dropped as stalled or pushed out.

Two access keys between them can hold the whole of one part of the budget, for as long as each of their transfers moves 128 KiB a second. Until [SEC1](../bugs/sec1-unbounded-admin-ports.md), sixteen strangers who never read their answers could keep
others from `/metrics`.
