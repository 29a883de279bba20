# Many processes on one machine, and their heaps

*2027-01-04. In force.* `shoal up` runs a whole cluster of 80 front-ends and 24 enclosures on one machine, as 152 processes.
A front-end lets its heap grow by a fixed amount between garbage collections, instead of by Go's default of doubling.

Later entries [bounded a front-end's buffers](admission.md), and [cut the CPU and the heap's headroom](message-price.md) on a crowded machine.

Commits: 3592f04 built `shoal up` and the pacing of the collector, and 9b59d84 made it collect sooner once the heap is large.
The loser is Go's default, `GOGC=100`, and has no commit.

All figures are from a 32-core machine that was busy with other work (load 70 to 125).

**Start.** `shoal up --base-port 0 --frontends 80 --enclosures 24 --drive-size 1GiB` wrote `cluster.json` after
13 s, at epoch 83: four front-ends join at a time, and each join is one epoch. `shoal status` took 0.3 s. Idle, the
152 processes used 3.1 cores (front-ends 1.6, servers 0.5, enclosures 1.0) and 4.4 GB.

Free ports are taken from below the ephemeral range, so that no outgoing connection can take a dead node's port.

**Collector.** A front-end's heap is small until its cache of pages fills, and with a small heap Go collects constantly. The heap now grows by
at least 128 MiB between collections. One front-end under `shoal bench metadata --protocol s3 --duration 5s`,
three runs each, in turn:

| | Collections | CPU per request, µs | ops/s |
|---|---|---|---|
| `GOGC=100` | 143, 153, 153 | 488, 471, 457 | 19,600, 22,600, 23,200 |
| Paced | 18, 17, 19 | 413, 450, 431 | 19,900, 17,300, 22,100 |

It saves about 9% of the CPU. It showed no gain in rate, because the rate depended on the machine's other work.

No setting of the collector keeps a front-end under 1 GiB unless its buffers are bounded. With `bench train
--writers 2000 --readers 2000 --connections 4000 --small-files 1` on one front-end, the peak was 756 MiB over NFS
(1,132 with `GOGC=100`), but 2,038 MiB over S3, of which 753 were live in fs's blocks and 639 in stripe's buffers.
