# MOOR5: before Linux 6.6, a mapping missed a write that had been synced, and undid it

**How it showed.** On Linux 6.1, one process wrote and synced, a second had the page mapped, and a third called `stat`. 20 of 252 writes were missing from the writer's own mapping.
If the second stored elsewhere in the page, 9 of 164 were lost. Found by a tester of the clients, who ran the mount on that kernel. [MOOR6](moor6-zeros-before-linux-6-6.md) and [MOOR7](moor7-appends-before-linux-6-6.md) came with it.

**Cause.** Such a kernel cannot map a file that goes round its pages, so writes go through them. The mount took it that a write holds its pages' locks. But the kernel unlocks them before it sends the WRITE.
A page that was dropped and read in again meanwhile lacked the bytes.

**Fix.** If another thread has had a page read since the last write, the write patches write-backs and drops its pages, as on newer kernels (`internal/mount/refetched.go`).
Its last page may really be locked, and a drop would then wait for the write. So the mount gives that one up after 0.25 s, unless it has seen the kernel read the page or write it back.

**Second cause,** inferred and not traced. One write in some hundreds was still lost, and 4 of 363 while a fourth process kept starting write-backs.
Before Linux 6.16 a write-back sends a copy of its page, and a drop does not wait for it. It could come after the patch had gone.

**Second fix.** On all those kernels the patch lingers until the page is read or written again, which the kernel does only after the write-back (`internal/mount/lingering.go`).
With that fourth process, none of 507 writes was then lost on Linux 6.1.

**Tests.** `test/mount`: `AsOnOldLinux`, which gives the mount the hidden flag `--as-on-old-linux`. The second fix needs a real old kernel to show, so it has only `AWriteBackIsPatchedUntilItsPageIsReadAgain` in `internal/mount`.

**Cost.** Before 6.6, a write to part of a page takes 0.25 s longer if another thread has read that page and the kernel has dropped it unasked. Before 6.16, up to 1 MiB of what has been written is kept for each file that has pages and is open for reading and writing, beyond the `memory` option.

**Limits of the fix,** by reading. If the mount gets no core for those 0.25 s, the write returns before its last page has gone, and a reader may see the old one until it has. A write-back that is overtaken by writes to 256 other pages of its file is not patched.
