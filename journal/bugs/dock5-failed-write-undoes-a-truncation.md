# DOCK5: a failed write through `io_uring` undoes another machine's truncation

**How it showed.** The file grew back, as zeros, to the size that the writer's machine knew. Found by the tester of [the fix for GUEST1](guest1-failed-asynchronous-write.md), of which it is a remainder.

**Cause.** Where the mount could not tell the kernel's own truncation from an `ftruncate`, it refused only one that would shorten the file.

**Fix.** It also refuses one that would lengthen the file, if that follows a failed write of the same open file, or comes through `io_uring` (`internal/mount/truncate.go`).

**Test.** `test/mount`: `AFailedAsynchronousWriteUndoesNoTruncation`. The tester's script, which uses `io_uring` itself, now passes too.

**Cost.** If another machine has truncated a file, a true `ftruncate` to the very size that this machine last knew can get EIO. On a mount that may not trace it does so once, after a failed write. Through `io_uring` it does so until a `stat`.
It gets EIO once too if the file has grown. These refusals are an open bug (GROMMET2). No fix was tried, since the kernel's own truncation is the same request, and would undo acked data.
`AnUntracedTruncationToTheSizeThatTheKernelKnowsSucceeds` is expected to fail.

**Still open.** A write from a bad address fails before it reaches the mount. If it came through AIO, and the mount may not trace its caller, all that the mount gets is the request of an `ftruncate`, bit for bit.
Refusing all of those would fail ranks that each open one file with `O_TRUNC` and then give it its size, which is far more common. So no fix is left to try. `AnUntracedWriteFromABadAddressUndoesNoTruncation` is expected to fail.
