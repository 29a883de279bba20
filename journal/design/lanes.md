# Lanes against the cost of a listing

*2027-01-04. In force; a crowded directory now uses [lanes that all such directories share](wide-directories.md).* A directory's names are hashed into 1,024 lanes, and not 64 or 256.
That makes an S3 listing dearer, but wastes the fewest swaps when many front-ends create files in one directory.

**Commits.** a612b4a has the lanes. ad6a0b5 and 822d35b have the measurements. The losers differ only in one constant.

An entry's key is its directory, its *lane* and its name, and the lane is a hash of the name. Each leaf of the tree takes one compare-and-swap at a time.
So more lanes spread a storm of creates over more leaves. But S3 lists in name order, so one page of a listing reads a leaf of every lane.
`laneBits` in `internal/fs/name_entry.go` was set to 6, 8 and 10.

## Creates in one directory

2,000 writers, increasing names. *Swaps each* is swaps for each create. *Lost* is the share of swaps that lost a race: `shoal_cell_conflicts_total` over `shoal_cell_swaps_total`, which also count the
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

**A wrong guess.** [The design](starting-design.md#9-evidence-and-the-open-questions) expected 1% to be lost with 1,024 lanes. That assumed a directory which had already split; a new one starts
as one leaf, and these storms are short.

## A page of 1,000 names, in a directory of 100,000

`go run ./test/size -list BUCKET -files 100000`: leaves read, and CPU time.

| Lanes | ListObjects | READDIR | READDIRPLUS |
|---|---|---|---|
| 64 | 109, 10 ms | 69, 8 ms | 864, 18 ms |
| 256 | 299, 15 ms | 30, 5 ms | 805, 17 ms |
| **1,024** | 1,041, 27 ms | 26, 4 ms | 813, 17 ms |

## Choice

We kept 1,024 lanes. With 3 front-ends, 256 would be better. But with 16 front-ends, 256 lanes already take up to twice the swaps. Shoal is meant for 80, and
the checkpoint's stall is what matters. Fewer lanes would also make READDIR, which reads a whole lane, four times as dear in a huge directory.

## Cheaper pages

- **Done:** a page's leaves are read in one batch, not by a goroutine each. That took ListObjects from 68 ms of CPU to 34, and
  READDIRPLUS from 37 to 18, back to back. Their parents are now fetched in one batch too.
- **Trusting remembered leaves while the directory's times stand still** would make a page cost one read. But a slow writer
  may die after it has written its entry and before it has changed the directory's times. Such a listing would miss that name, even after the client's
  retransmission has been acked. Not built.
- **READDIR in name order within a lane** would not read the lane whole. But the cookie from which a listing resumes has only 63 bits, too few to hold a name. It would have to refer to a name
  that is still there, and `rm -r` removes exactly that name. Not built.
- **A second record in cookie order** would make every create a transaction over two leaves. Not built.

So READDIR reads 26 leaves in a directory of 100,000 and 107 in one of 5 million.
