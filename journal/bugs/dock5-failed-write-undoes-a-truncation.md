# DOCK5: a failed write through `io_uring` undoes another machine's truncation

**How it showed.** The file grew back, as zeros, to the size that the writer's machine knew. Found by the tester of [the fix for GUEST1](guest1-failed-asynchronous-write.md), of which it is a remainder.

**Cause.** Where the mount could not tell the kernel's own truncation from an `ftruncate`, it refused only one that would shorten the file.

**Fix.** It also refuses one that would lengthen the file, if that follows a failed write of the same open file, or comes through `io_uring` (`internal/mount/truncate.go`).

**Test.** `test/mount`: `AFailedAsynchronousWriteUndoesNoTruncation`. The tester's script, which uses `io_uring` itself, now passes too.

**Second fix.** A write from a bad address fails before it reaches the mount, so that case still grew the file. Now every truncation to the kernel's size is refused if the file has another, unless it is seen to come from `ftruncate`.
The test is `AnUntracedWriteFromABadAddressUndoesNoTruncation`. To skip it and report success, as Linux's NFS client does, would leave a true `ftruncate` undone with no error.

**Cost.** [GROMMET2](grommet2-refused-truncation.md).
