# How bytes get from a front-end to a drive

*2027-01-04. In force, with the later changes that are linked below.* A server relays bytes between front-ends and its enclosure through our own socket layer, which wakes fewer threads than Go's.
It moves large transfers with `splice`, and copies small messages.

**Commits.** The first server is in d09558f. ad4f0c3 has the socket layer and the reads without a copy, and 13295c9 the choice between splicing and copying. The later changes are in ad79abc, 4d75a44 and 6c8090a.

Figures are from the benchmarks of `internal/fabric/tcp`, under the conditions given in [the drive's entry](drive-format.md).

## Wake-ups cost more than anything else

The first server was `io.Copy` both ways. For one 32-byte read at a time it used more CPU than the front-end or the
enclosure. Reading Go's runtime showed two causes. First, Go polls every socket for writability, and a unix socket signals
that each time its peer reads. Second, a system call from an idle process wakes the runtime's monitor thread. Package
`socket` avoids both.

| `Small/read/1`, 5000x, under `perf stat` | Context switches per read | Server CPU |
|---|---|---|
| package net | 18 | 259 µs |
| package socket | 12 | 151 µs |

Batching hides the rest: with 2,000 callers a read costs the server 3.5 µs and the enclosure 3.7 µs, at 528,000/s.
Yielding to other goroutines once before sending a batch saved a fifth of the front-end's CPU (`Small/cas/2000`: 9.9, 7.7 against 11.8, 10.3 µs).

Small messages have since got [a loop and a shared connection](small-requests.md) of their own.

## Splice one way, copy the other

**A wrong guess.** We expected splice to win everywhere. This is the server's CPU for each operation, in interleaved runs:

| | Splice | Copy |
|---|---|---|
| 1 MiB write | 477, 466 µs | 679, 642 µs |
| 1 MiB read | 801, 792, 729 µs | 774, 695, 648 µs |
| the same read, the front-end's CPU | 553, 513, 425 µs | 432, 343, 333 µs |
| 32-byte read, 64 callers | 28, 22, 21 µs | 18, 12, 14 µs |

So we spliced requests only while they came in bulk, and copied all replies. The likely reason why splicing replies lost is
that they consist of single 4 KiB pages of the page cache. This was on loopback, and a network card may reverse the result.
When we measured again later it did come out the other way, and [replies are now spliced too](message-price.md).

The enclosure itself does not copy large reads: it splices the reply's header and the file's pages into a pipe, and
that into the socket. This halved its CPU for 152 KiB (140, 108 to 65, 58 µs). Unlike `sendfile`, a pipe lets the enclosure find
out that a read failed, or overlapped a write, before it has sent any of the reply. A read of 256 KiB or more now
[bypasses the page cache](checkpoint-stall.md) until it is repeated.

## Silence

A front-end has a path to each enclosure through each of its two servers. It gives up a path after 400 ms of silence, but only if the other has answered meanwhile. Since 2027-01-05 that takes [four pings](../runs/crowd-on-machines.md).
If both are silent, the enclosure itself is the likely cause, and resending would double its load. So the operations wait, and fail after 1.1 s.
These times count only while the front-end is running, so that its own pause does not look like the enclosure's silence.
