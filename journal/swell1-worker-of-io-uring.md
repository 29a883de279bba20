# SWELL1: the bytes of a read through `io_uring` were written over a mapped file

**How it showed.** A program read samples into its heap through `io_uring`, and meanwhile read a local file into a mapping with `pread`. In 15 runs of 15 the mapped file held bytes of the samples.
Found by the tester of [the second fix for GUEST6](guest6-read-into-a-mapping.md), which caused it.

**Cause.** A worker of `io_uring` shows in `/proc`, all its life, the call during which it was made. The mount took that `pread`'s buffer for the worker's. By reading, a worker's write could be taken for an append in the same way.

**Fix.** `callOf` knows such a thread by its lack of a stack pointer and a program counter, so none of its callers is misled. A read's descriptor must also be one of the file that is being read. The tester's case then passed 15 runs of 15.

**Test.** `internal/mount`: `AThreadOfIOUringIsNotTakenToBeInTheCallThatMadeIt`.

**Cost.** While a file may be mapped, each `pread` reads one more file in `/proc`.
