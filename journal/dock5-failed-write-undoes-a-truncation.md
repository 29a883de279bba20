# DOCK5: a failed write through `io_uring` undoes another machine's truncation

**How it showed.** The file grew back, as zeros, to the size that the writer's machine knew. Found by the tester of [the fix for GUEST1](guest1-failed-asynchronous-write.md), of which it is a remainder.

**Cause.** Where the mount cannot tell the kernel's own truncation from an `ftruncate`, it refuses only one that would shorten the file.

**Still open.** Left to try: to refuse one that would lengthen it too, just after a write has failed. `AFailedAsynchronousWriteUndoesNoTruncation` in `test/mount` is expected to fail.
