# Lanes against the cost of a listing

More lanes spread a storm of creates over more leaves. But S3 lists in name order, so a page reads a leaf of every lane.
`laneBits` in `internal/fs/entry.go` was set to 6, 8 and 10.

## Creates in one directory

2,000 writers, increasing names. *Lost* is `shoal_cell_conflicts_total` over `shoal_cell_swaps_total`, which also count the
inodes' leaves and splits. One run each, from an empty directory.

Simulated, 60,000 files, a round trip of 0.5 ms and no limit of CPU: `go test ./test/costs -v -run Storm -storm 16`.

| Lanes | 3 front-ends: creates/s | Swaps each | Lost | 16 front-ends: creates/s | Swaps each | Lost |
|---|---|---|---|---|---|---|
| 64 | 79,000 | 0.76 | 24% | 52,000 | 3.30 | 45% |
| 256 | 101,000 | 1.02 | 22% | 72,000 | 2.01 | 33% |
| **1,024** | 78,000 | 1.14 | 16% | 78,000 | 1.59 | 22% |

Real processes on tmpfs: `shoal bench creates --kinds increasing --spreads one --files 100000 --keep`. The machine's load
went from 400 to 1,000 meanwhile, so the rates are left out.

| Lanes | 3 front-ends: swaps each | Lost | 16 front-ends: swaps each | Lost |
|---|---|---|---|---|
| 64 | 1.04 | 23% | 7.12 | 42% |
| 256 | 1.23 | 16% | 3.99 | 41% |
| **1,024** | 1.30 | 17% | 1.93 | 25% |

The design expected 1% to be lost with 1,024 lanes. That assumed a directory which had already split; a new one starts
as one leaf, and these storms are short.

## A page of 1,000 names, in a directory of 100,000

`go run ./test/size -list BUCKET -files 100000`: leaves read, and CPU time.

| Lanes | ListObjects | READDIR | READDIRPLUS |
|---|---|---|---|
| 64 | 109, 10 ms | 69, 8 ms | 864, 18 ms |
| 256 | 299, 15 ms | 30, 5 ms | 805, 17 ms |
| **1,024** | 1,041, 27 ms | 26, 4 ms | 813, 17 ms |

## Choice

1,024 stay. With 3 front-ends 256 would be better. With 16 they already take up to twice the swaps, the mission has 80, and
the stall is what matters. Fewer lanes would also make READDIR, which reads a whole lane, four times as dear in a huge directory.

## Cheaper pages

- **Done:** a page's leaves are read in one batch, not by a goroutine each. That took ListObjects from 68 ms of CPU to 34, and
  READDIRPLUS from 37 to 18, back to back. Their parents are now fetched in one batch too.
- **Trusting remembered leaves while the directory's times stand still** would make a page cost one read. But a slow writer
  that dies between its entry and the directory's times leaves a name that such a listing misses, even after the client's
  retransmission has been acked. Not built.
- **READDIR in name order within a lane** would not read the lane whole. But a cookie has 63 bits, so it must stand for a name
  that is still there, and `rm -r` removes exactly that name. Not built.
- **A second record in cookie order** would make every create a transaction over two leaves. Not built.

So READDIR reads 26 leaves in a directory of 100,000 and 107 in one of 5 million.
