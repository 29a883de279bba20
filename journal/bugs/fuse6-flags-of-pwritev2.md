# FUSE6: `pwritev2` with `RWF_NOAPPEND` appended, and with `RWF_APPEND` overwrote

**How it showed.** On a descriptor with `O_APPEND`, a write at offset 0 with `RWF_NOAPPEND` went to the end. That came with MOUNT1's fix. `RWF_APPEND` overwrote another machine's bytes, as it always had. Found by the tester of the fix.

**Cause.** FUSE passes the flags of the open file, and not those of the call.

**Fix.** For every write, the mount reads the caller's flags in `/proc/TID/syscall`. A write with `RWF_APPEND` is then [an append like any other](mount1-stale-append.md).
For `io_submit` it reads the batch from the caller's memory (`internal/mount/aio.go`). A WRITE that lies within one of the batch's writes to an offset of that file is taken for that, and any other for an append, if the batch has one.

**What remains.** `/proc/TID/syscall` does not show the flags of `io_uring`, or anything of a process that the mount may not trace. The kernel builds a WRITE's flags from the open file's, with only `O_DSYNC` and `O_SYNC` added
(`fuse_write_flags` in `fs/fuse/file.c`), and has turned `RWF_APPEND` into an offset by then. So such a write reaches the mount exactly as a `pwrite` at the kernel's size does, and the two must end up in different places.
Refusing both, whenever the file has grown elsewhere, would refuse the first write of a rank that shares a checkpoint file with others. The same holds for `RWF_NOAPPEND` and an append.

So no fix is possible for a caller that the mount may not trace, or for `io_uring`, whose program may reuse an entry once it has been submitted.
Nor does anything say which request of a batch a WRITE belongs to. So an append that, at the kernel's size, would lie within another write of its batch is still taken for that write, and so is the like case with `RWF_NOAPPEND`.
A batch of over 1,024 requests is not looked at, since each of its writes would read it all. No fix is left to try.

**Tests.** `test/mount`: `AWriteWithRWFNoAppendGoesToItsOffset`, `AWriteWithRWFAppendOverwritesNothing` and `EachAsynchronousWriteGoesWhereItsFlagsSay`. `AnUntracedWriteWithRWFAppendOverwritesNothing` is expected to fail.

**Cost.** Every `write` takes about 25 µs more. In two runs each on four cores, one of 100 bytes took 113 and 109 µs against 89 and 88, and one of 4 KiB 134 and 114 against 101 and 87.
Each write through AIO also reads its whole batch, in two system calls. That was not measured.
