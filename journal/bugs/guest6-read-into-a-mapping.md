# GUEST6: bytes that were read straight into a mapping were lost

**How it showed.** A program packed files into a mapped one by `readinto`, with no fault, and every call succeeded. 13 of 256 samples were zeros with four workers, and 4 of 1,024 with one. Found by the third tester of the clients.

**Cause.** A read that goes round the kernel's pages pins the caller's buffer until the mount answers. If the mapped page is dropped meanwhile, the answer goes into a page that belongs to no file.
The mount has pages dropped when their file changes, and the kernel drops them at each `open` and `mmap`.

**Fix.** If a process has a file of the mount mapped for writing, what it then opens for reading is read through the kernel's pages (`internal/mount/pinned.go`). Nothing is pinned then.

On Linux 6.11 or later, a mapping on any other mount of FUSE or NFS counts too.

**Tests.** `test/mount`: `BytesThatAreReadIntoAMappingAreKept` and `BytesThatAreReadIntoAMappingFromAnotherMountAreKept`.

**Cost.** Each such read takes one more round trip. Every `open` for reading asks `/proc` about its caller's mappings, and reads their whole list while any file is open for both reading and writing. Neither was measured.

**What that left.** A source that was opened before the mapping was made, for writing too, or with `O_DIRECT` was still read into pinned pages. With four workers that each opened the source first, 166 of 256 samples were wrong.
Before Linux 6.11 so was a source on another mount, since reading a large program's whole list of mappings at every `open` would be too slow.

**An attempt that failed.** The mount found each read's buffer in `/proc`. If that lay in a mapping of one of its files, it wrote the bytes to that file before it answered, as for a `pwrite`. None of those 256 samples was then wrong. It was taken out again, after its tester had found this:

- `/proc` cannot show which call a READ belongs to. Reads of `io_uring` were taken for others, and their bytes were written over the mapped file: [in a worker](swell1-worker-of-io-uring.md) (SWELL1), and in the program's own thread, on its way out of a `read` of the same descriptor (SWELL5). Each did so in 15 runs of 15.
- On Linux 6.12 it still lost bytes that shared a page with those of other processes (SWELL3).
- Such reads took 24 to 100 times as long.

| Other ways | Why not |
|---|---|
| Read every file through the kernel's pages | Built. It passed `test/mount` once, but would give every reader [DOCK4](dock4-zeros-from-a-growing-file.md), and does not help `O_DIRECT` |
| Hold a drop until the reads in flight are answered | The kernel drops pages by itself, and pins a buffer before the mount hears of the read |
| Write the bytes into the caller's memory | It needs the same guess at the buffer |

For a local file with `O_DIRECT` no fix is possible, since no mount hears of the read.

**Second fix.** An `open`, a `stat` and the check of each second no longer drop pages that only this mount has changed (`ownchanges.go`). The test is `OpensAndStatsDropNoPageThatOnlyThisMountHasChanged`.
Each `mmap` still does, as do a resize, an unlock and another machine's change. [The design](../design/choice-of-path.md) that would spare the `mmap` makes other programs wrong.

**Third fix: a refusal.** While a file of the mount may be mapped for writing, the mount looks up the buffers of each read that goes round the pages. If one lies in such a mapping, the read gets EIO, and the log says what to do.
A wrong guess at the call now costs only an error, where the attempt above wrote the wrong bytes. The refusal does not wait for a drop, so a program meets it in its first run. The test is `AReadThatWouldPinAMappedPageIsRefused`.
It costs two small files of `/proc` for each such read, and nothing on a mount with no writable mapping.

**Still open,** where the mount of the mapped file cannot see the read: through `io_uring`, by a caller that it may not trace, or from another file system. `BytesThatAreReadIntoAMappingFromAnEarlierOpenOnAnotherMountAreKept` is expected to fail.
That mount gets only the write-back of a page with no change in it, since pinning dirties a page. A program that stores zeros into a new file sends the same.

| Last ideas | Why not |
|---|---|
| Every mount looks at every read | It would end only the case of two native mounts, and every sample of every job would be traced |
| Hold a write-back until the reads in flight have been answered, and then fetch the page again | A buffer is pinned before its READ is sent, one fault at a time. And in an outage no killed program could end |
| Answer EINTR if a write-back has come meanwhile, so that the read is repeated | A write-back can begin between that check and the answer. Without the buffer's address, it would also fail C programs that read into their heap |
| Refuse a page that is dropped while dirty, and shows no change | A flush may have cleaned a pinned page, and a neighbour may have changed it. It would also refuse zeros that are stored into a new file |
| Keep each page that is written back, by splicing it into a pipe, and look at `msync` whether it has changed since | Nothing tells when a pin ends, and the kernel drops pages unannounced. So every page would be held in memory until its `msync`, in a pipe for each MiB |
| Ask the kernel whether a page is pinned | `/proc/kpageflags` does not say, and `/proc/vmstat` counts all pins together. A machine with GPUs always has some |

## After map leases

A [lease](../design/map-leases.md) does not help. It governs what other machines may do, but the drop that loses most bytes is the kernel's own, at each `mmap`. Linux 7.3 still makes it.
Two of the ideas above were built, to try them. Workers read 128 samples of 64 KiB straight into one mapped file. Where there were four, each mapped it again for every sample.

| | As it is | A lone page that is written back unchanged fails the `msync` | Every mount refuses reads into another's mapping |
|---|---|---|---|
| A local source with `O_DIRECT`, one worker | Right | Right | Right |
| Four workers | 11 samples lost | EIO | 11 lost |
| An earlier `open` on another mount, one worker | Right | Right | **EIO** |
| Four workers | 10 lost | EIO | EIO |
| A row of zeros is stored into a new `np.memmap` | Right | **EIO** | Right |

Each fails a plain program that is right today. The second leaves the local source as it was. By reading, the first misses a pinned page that a flush has cleaned, or that a neighbour has changed. So neither was kept.

## After the review of 613619b0

The second of those is now kept: a read from any native mount is right or fails. Every mount looks up the buffers of each read that goes round the pages, and refuses one that lies in a writable mapping of any native mount.
Reads into shared memory, or into mappings of other file systems, go on as before. The test is `AReadIntoAMappingOfAnotherMountIsRefused`.

**Price.** Every such read costs two small files of `/proc`. Before Linux 6.11, one into any shared memory also reads the caller's whole list of mappings. A lone worker that reads from an earlier `open` on another mount now gets EIO.

**Still open** for a local source with `O_DIRECT`, for `io_uring`, and for a source whose mount may not trace. `BytesThatAreReadIntoAMappingFromAMountThatMayNotTraceAreKept` is expected to fail.
Whether Linux's NFS client loses the same bytes has not been tried.
