# GROMMET2: an `ftruncate` to the size that the kernel knows can get EIO

It is the price of the fixes for [GUEST1](guest1-failed-asynchronous-write.md) and [DOCK5](dock5-failed-write-undoes-a-truncation.md), where the mount may not trace its caller, or the call comes through `io_uring`.

**Proof.** The kernel takes a file for empty, and another machine has written to it. In one run a program calls `ftruncate` with 0, and the file must become empty.
In the other it gives AIO a bad address to write from. The kernel then calls `fuse_do_truncate`, and the file must keep its bytes. Each sends one SETATTR, with the same size and the same flags, 0x248, and nothing else.
So the mount refuses both. After an `fstat` the kernel has the true size, and the call succeeds.

**Who meets it.** Also ranks that each open one file with `O_TRUNC` and then give it its size, if several share such a mount and one on another machine truncates between them.

**Test.** `test/mount`: `AnUntracedTruncationToTheSizeThatTheKernelKnowsSucceeds` is expected to fail.
