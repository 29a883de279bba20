# Which files go through the kernel's pages, and why the mount still looks at its callers

## The problem

From Linux 6.6 the mount has reads and writes go round the kernel's pages. The kernel then drops a file's pages at each `mmap`, and bytes that are being read straight into one are lost ([GUEST6](../bugs/guest6-read-into-a-mapping.md)).
To narrow that, the mount looks at the mappings of whoever opens a file (`pinned.go`). We wanted the flags of the `open` alone to choose the path.

## The design that lost

[The patch](choice-of-path.patch) sends `O_RDWR` through the pages on every kernel, and readers of such a file too, and looks at no mappings. An `mmap` then drops nothing.
On Linux 6.18, with two mounts:

| | As it is | With the patch |
|---|---|---|
| Two machines append 400 records of 3,000 bytes with `RWF_APPEND` on `O_RDWR`: pieces of that size with both machines' bytes | 0 | 332 |
| Four workers on two machines read 512 samples into one mapped file: samples lost | 0 | 3 |
| Another machine appends `bbb`, and this one writes `a` after that, and reads | `bbba` | three zeros, and `a` |
| Three readers follow a file through 1,000 appends and `ftruncate`s: reads with zeros | 0 | 0 |
| Four ranks write ranges of one file with `O_RDWR`, MB/s in three runs | 87, 99, 112 | 68, 80, 74 |
| The same with `write-behind` | 310, 245, 197 | 204, 189, 184 |

The kernel divides a write at a page that it does not have, so an append is torn, and nothing tells that a part is not the whole. Another machine's change still drops pages, so the samples need `pinned.go` all the same.
The third row can be mended by a drop, but one that may wait a quarter of a second. We expected zeros in the fourth ([DOCK4](../bugs/dock4-zeros-from-a-growing-file.md)), and did not hit that race.
So the patch would end one case of GUEST6, and make programs silently wrong that are right now.

## What was kept of it

- An `open` keeps the pages of a file that may be mapped for writing.
- The mount tells its own changes from others' by the chain of ctimes in the answers to its writes, and tells the kernel to drop nothing by itself.
  At first it did so on all kernels. That gave older ones the third row above, which they had been spared only because the kernel asked about the file before each read.
- `O_RDWR` with `O_DIRECT` takes the kernel's usual path ([GUEST2](../bugs/guest2-asynchronous-read-at-the-end.md)).

## What still looks at a caller

| | For | Without it |
|---|---|---|
| `pinned.go` | Its writable mappings, and the buffers of its reads | The second row above |
| `callOf`, in `append.go` | `RWF_APPEND` | Every write at the kernel's end would have to be refused if others have written there. That fails ranks that each save one small file |
| `aio.go` | The same flag in a batch | An append through AIO would go into a new hole, with no error |
| `callOf`, in `truncate.go` | `ftruncate` | Ranks that each truncate one file and give it its size would fail |
| `locks/heirs.go` | Who has inherited an `flock` | A lost lock would fail the changes of every program on the mount |

Where the mount may not look, it takes those refusals ([FUSE6](../bugs/fuse6-flags-of-pwritev2.md), [GROMMET2](../bugs/grommet2-refused-truncation.md)).
