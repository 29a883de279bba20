# The price of a small request

*2027-01-04. In force.* A server relays the small messages of all front-ends in one loop, over one shared connection to its enclosure, called the trunk.
With a few smaller savings in enclosures and front-ends, that cut the CPU of a small request in every process.

Commits: ad79abc has the loop alone, and 4d75a44 the trunk that won. 9f67a81, 36fdc9e, 881081d and a25f9fa are the smaller savings.
Keeping patched pages in memory lost: it is in ac8ce3a, and 4cf1788 removed it.

**The problem.** [A create's time](metadata-speed.md) had no hot spot, and the machine seemed to spend up to a
millisecond on each operation. This entry is about the price of a round trip; others are about their number.

**How we measured.** Eight cores for the default cluster and `shoal bench metadata` or `shoal bench creates --kinds rank
--spreads one`, 3 s a run, drives on tmpfs unless said. Figures are µs of CPU per operation, from `/proc`. Other work on the
host moved them by a third from minute to minute. So the two builds ran *at the same time* on the same cores, which
brought the difference between equal builds down to a few percent. Figures compare only within a row.

At the start an NFS metadata operation cost 70 µs in front-ends, 22 in servers, 35 in enclosures and 33 in the
generator. It made 7 fabric ops in 0.6 messages. With 32 workers instead of 256 it made 2.3 messages, and cost twice as much.

## How servers hand bytes to the enclosure

| Metadata over NFS, µs of CPU | Number of front-ends | Server, before | after | Enclosure, before | after |
|---|---|---|---|---|---|
| From two goroutines for each connection to one loop for all | 3 | 24, 24 | 19, 19 | 33, 33 | 32, 32 |
| | 16 | 71 | 56 | 56 | 55 |
| From that to one connection to the enclosure for all (chosen) | 3 | 20, 18 | 18, 21 | 30, 27 | 25, 28 |
| | 16 | 48, 44 | 43, 37 | 47, 43 | 36, 32 |

The loop sleeps in `epoll_wait`, where the runtime would wake a second thread to look for work. Run in turn, it gave
38,100, 39,100, 45,200 and 50,400 ops/s against 31,300, 36,900, 43,800 and 45,000. What is left of a server is 80% kernel.

It also doubled the cost of an idle server (154 against 79 ms/s for eight, under 16 front-ends), since each system call
from an idle process sets the runtime's monitor thread spinning.
So an idle loop waits in Go's runtime, and only a busy one in `epoll_wait`. Idle servers then cost 79 ms/s against 77.

With the trunk, the server must read each message's header, to give it a tag that is unique on the shared connection. That pays only when one turn of the loop finds
messages from several front-ends. With 16 front-ends, creates rose from 6,300 and 6,600 a second to 7,300 and 7,900, and their p99 fell by a third. With 3,
it costs a server up to a quarter more on creates, and the cluster's total is unchanged. The loop without a trunk is in ad79abc.

Large transfers, urgent ones and TLS still have goroutines and [pipes](fabric-transport.md). The handshake says which kind a connection is.

Not built: rings in shared memory would save two reads and two writes on unix sockets, but no wake-up. A server that
answered reads from the enclosure's memory would save the wake-ups too, but could go on answering for a dead enclosure.

## The rest

| Change | Where | Before | After | Kept |
|---|---|---|---|---|
| Remember the page version that was last read from each block, to spare a `pread` | enclosure | 41, 42 | 32, 34 | yes |
| Huge pages under the start of the heap, and a slice instead of a map for the calls that await replies | front-end | 92, 84, 82 | 87, 78, 79 | yes |
| | the same, S3 | 135, 132, 127 | 114, 114, 117 | |
| | the same, creates | 135, 139, 124 | 127, 120, 111 | |
| Huge pages, and a paced collector | generator | 39, 35, 34 | 38, 33, 33 | yes |
| Try to write a call to the socket at once, and arrange for its cancellation only if that would block | generator | 32, 29 | 31, 28 | yes |
| Keep patched pages in memory until the checkpoint (ac8ce3a); creates, on disk | enclosure | 167, 155, 136 | 166, 145, 136 | no |
| Write a page's patches one by one, without reading it; creates | enclosure | 81, 76, 79 | 81, 77, 79 | no |
| Sleep in the kernel while busy, as the server's loop does | enclosure | 28, 30 | 29, 31 | no |

These ran in turn, on the disk, and the figures are metadata ops/s:

| Change | Before | After | |
|---|---|---|---|
| At least 1 ms between a busy drive's commits | 29,200; 30,500; 31,100 | 29,000; 28,900; 31,900 | creates were slower |
| One batch per round trip on every connection | the same | 34,800; 31,600; 31,700 | no gain with 64 workers; creates were slower |
| 4 processors for front-ends and enclosures, not 2 | 35,900; 33,600; 26,800 | 34,100; 34,300; 30,000 | |

**A commit on the disk** takes an enclosure from about 30 µs for each metadata operation to 50, and from 60 for each
create to 120. The log's write is 13% to 17% of its samples and `fdatasync` 8% to 11%. The disk has a write-back cache and
no FUA, so `O_DSYNC` would send it the same two commands; [it was level before](drive-format.md), and was not tried again.

## All together

One tree with and without the kept changes, in turn, three runs each, on a busy host. CPU is the median, for front-ends,
servers, enclosures and the generator.

| | A second, before | after | p99 ms, before | after | µs, before | after |
|---|---|---|---|---|---|---|
| Metadata, NFS | 31,000; 31,300; 35,200 | 33,300; 45,400; 37,600 | 19, 21, 20 | 19, 15, 20 | 95, 31, 48, 45 | 83, 24, 33, 40 |
| Metadata, S3 | 20,000; 20,800; 19,700 | 21,600; 22,500; 22,000 | 68, 63, 67 | 61, 56, 56 | 155, 53, 74, 52 | 143, 43, 59, 48 |
| Creates, NFS | 20,900; 21,900; 20,900 | 27,100; 25,800; 26,200 | 360, 272, 299 | 272, 297, 244 | 149, 39, 84, 52 | 127, 28, 64, 39 |
| Creates, S3 | 15,000; 15,600; 16,700 | 18,000; 19,700; 18,900 | 418, 412, 434 | 352, 311, 418 | 223, 48, 96, 53 | 186, 36, 74, 46 |
| Metadata, 16 front-ends | 18,400; 16,400; 14,600 | 16,900; 20,900; 19,700 | 33, 67, 71 | 44, 44, 46 | 223, 84, 69, 44 | 220, 60, 50, 41 |
| Creates, 16 front-ends | 6,600; 5,000; 7,300 | 7,400; 9,600; 7,000 | 1,794; 2,802; 1,557 | 1,892; 1,278; 1,581 | 616, 179, 209, 66 | 486, 125, 138, 54 |

Large transfers kept their rates: samples went from 952, 986 and 1,207 MB/s to 1,051, 1,068 and 1,231, shards from 2,609, 2,615
and 2,947 to 2,633, 2,932 and 2,885, and the stall for 1 GiB from 0.86, 0.78 and 0.79 s to 0.89, 0.75 and 0.71. But the samples' p99
rose from 19, 18 and 14 ms to 21, 23 and 19, and the shards' from 512, 528 and 442 to 647, 520 and 647, for a reason not found.
A front-end with 4,000 writers ended no larger (270 against 369 MiB, once each); servers and enclosures hold about 5 MiB more.

**Wrong guesses.**

- That a storm swaps the same pages again and again. Holding 1,024 pages a drive spared only a fifth of the writes' time.
- That sending requests in fewer messages would be enough. A third fewer saved servers only a tenth, since replies still come separately, as each drive commits.
- That more threads could use the fifth of the cores' time that was idle. Threads waited twice as long for a core as they ran on one, beside idle
  cores, and more threads only waited longer.

**What is left.** One TCP send costs about 7 µs, wake-up included, and a request has one each way. net/http is about a
fifth of a front-end under S3, and so a tenth of the whole: too little to justify an HTTP parser of our own.
