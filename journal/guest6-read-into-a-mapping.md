# GUEST6: bytes that were read straight into a mapping were lost

**How it showed.** A program packed files into a mapped one by `readinto`, with no fault, and every call succeeded. 13 of 256 samples were zeros with four workers, and 4 of 1,024 with one. Found by the third tester of the clients.

**Cause.** A read that goes round the kernel's pages pins the caller's buffer until the mount answers. If the mapped page is dropped meanwhile, the answer goes into a page that belongs to no file.
The mount has pages dropped when their file changes, and the kernel drops them at each `open` and `mmap`.

**Fix.** If a process has a file of the mount mapped for writing, what it then opens for reading is read through the kernel's pages (`internal/mount/pinned.go`). Nothing is pinned then.

**Second fix.** That left a source that was opened before the mapping was made, for writing too, or with `O_DIRECT`. For a read of one of those, the mount now finds the caller's buffer in `/proc` (`internal/mount/buffer.go`).
If that lies in a shared mapping of one of its files, it writes the bytes to that file before it answers, as for a `pwrite`. The pinned page no longer matters.
With four workers that each opened the source first, 166 of 256 samples were wrong before, 250 of 335 with `O_RDWR`, and 125 of 256 with `O_DIRECT`. None were after.

**Third fix.** On Linux 6.11 or later, the first fix also counts a mapping on any other mount of FUSE or NFS. The test is `BytesThatAreReadIntoAMappingFromAnotherMountAreKept`. Every `open` for reading now asks `/proc` about that, which was not measured.

| Other ways | Why not |
|---|---|
| Read every file through the kernel's pages | Built. It passed `test/mount` once, but would give every reader [DOCK4](dock4-zeros-from-a-growing-file.md), and does not help `O_DIRECT` |
| Hold a drop until the reads in flight are answered | The kernel drops pages by itself, and pins a buffer before the mount hears of the read |
| Write the bytes into the caller's memory | The mount would wait for its own page faults, and could then never be killed |

**Tests.** `test/mount`: `BytesThatAreReadIntoAMappingAreKept`, `BytesThatAreReadIntoAMappingFromAnEarlierOpenAreKept` and `EveryKindOfReadFillsJustItsPartOfAMapping`.

**Cost.** A read through the pages takes one more round trip. While any file is open for both reading and writing, each `open` for reading looks at its caller's `/proc/PID/maps`.
Once the kernel has read pages of such a file, every other `read` on the mount looks at `/proc` too. Those were not measured.
A read that takes the second way is slow, since its pages are written back one by one. On a busy machine, 16 MiB took 2.7 s against 0.3 s in reads of 64 KiB, and 1.0 s against 0.5 s in reads of 4 MiB.

**Still open.**

- The second fix needs the right to trace the caller, and finds no buffer for AIO or `io_uring`. It also needs Linux 6.11, which can be asked for the mapping at one address. To read a large program's whole list of mappings would cost each `read` milliseconds.
- A source on another native mount that was opened first, for writing too or with `O_DIRECT`, is read with no word to the mount that has the mapping. `BytesThatAreReadIntoAMappingFromAnEarlierOpenOnAnotherMountAreKept` is expected to fail.
  The source's mount could open the mapped file through `/proc`, and write to it. Every `read` on every mount would then have to look for its buffer, and one mount would wait for another. That was not built.
- For a local file with `O_DIRECT` no fix is possible, since no mount hears of the read.
