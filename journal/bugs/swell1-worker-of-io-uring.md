# SWELL1: the bytes of a read through `io_uring` were written over a mapped file

**How it showed.** A program read samples into its heap through `io_uring`, and meanwhile read a local file into a mapping with `pread`. In 15 runs of 15 the mapped file held bytes of the samples.
Found by the tester of [an attempt at GUEST6](guest6-read-into-a-mapping.md), which caused it.

**Cause.** A worker of `io_uring` shows in `/proc`, all its life, the call during which it was made. The mount took that `pread`'s buffer for the worker's. By reading, a worker's write could be taken for an append in the same way.

**Fix.** `callOf` knows such a thread by its lack of a stack pointer and a program counter, so none of its callers is misled. The tester's case then passed 15 runs of 15.
The tester found a second way to the same harm (SWELL5), and the attempt was taken out. The mount no longer writes what is read.

**Test.** `internal/mount`: `AThreadOfIOUringIsNotTakenToBeInTheCallThatMadeIt`.

**Cost.** None.

## A linked write

A linked write of `io_uring` can be made by the program's own thread, on its way out of any call that writes. It was then given that call's [flags](fuse6-flags-of-pwritev2.md), even if the call wrote to a pipe.

**Fix.** For a WRITE with `O_DIRECT`, the mount checks that the call's descriptor leads to the same file (`mayComeFrom`). If not, the flags are unknown, as for any write of `io_uring`. It then gets EIO rather than replace any bytes.
Without `O_DIRECT` the kernel leaves the write to a worker, so no check is needed.

**Test.** `test/mount`: `ALinkedAppendOfIOUringOverwritesNothing`.

**Cost.** One `statx` in `/proc` for each direct write at the end of a file, which was not measured. By reading, the flags of a direct write are also unknown now if another thread closes its descriptor meanwhile, or if it comes through a stacked file system.

**Second fix.** The call may also be a write to the same file. To compare offsets would settle `pwrite`, but not `write`. So a write with `O_DIRECT` at the kernel's end is now never trusted to be a plain one: it may replace only zeros.
One that lies beyond the end, although its call has `RWF_APPEND`, is refused. The test is `ALinkedAppendOfIOUringOverwritesNothingAfterAWriteToItsOwnFile`.

**Its price.** A direct write gets EIO if it would replace bytes that another machine has just added. Ranks that write their own ranges meet only holes, and are not refused.
