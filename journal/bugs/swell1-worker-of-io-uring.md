# SWELL1: the bytes of a read through `io_uring` were written over a mapped file

**How it showed.** A program read samples into its heap through `io_uring`, and meanwhile read a local file into a mapping with `pread`. In 15 runs of 15 the mapped file held bytes of the samples.
Found by the tester of [an attempt at GUEST6](guest6-read-into-a-mapping.md), which caused it.

**Cause.** A worker of `io_uring` shows in `/proc`, all its life, the call during which it was made. The mount took that `pread`'s buffer for the worker's. By reading, a worker's write could be taken for an append in the same way.

**Fix.** `callOf` knows such a thread by its lack of a stack pointer and a program counter, so none of its callers is misled. The tester's case then passed 15 runs of 15.
The tester found a second way to the same harm (SWELL5), and the attempt was taken out. The mount no longer writes what is read.

**Test.** `internal/mount`: `AThreadOfIOUringIsNotTakenToBeInTheCallThatMadeIt`.

**Cost.** None.

**Still open.** A linked write of `io_uring` can be made by the program's own thread, on its way out of any call that writes. It is then given that call's [flags](fuse6-flags-of-pwritev2.md).
`TestALinkedAppendOfIOUringOverwritesNothing` shows it on Linux 6.18, with `O_DIRECT` and `O_NONBLOCK`, and is expected to fail. There the thread is writing to a pipe.
So the mount could tell, by checking the call's descriptor. That would cost every write at the end of a file another look into `/proc`, and was not built.
