# CI4: a slow read of the time zone made a seed tell another story

**How it showed.** `TestClientsThatGiveUp` failed once in CI with "two runs part at line 2". No answer was wrong. [An earlier audit](../runs/audit-of-the-features.md) had seen the same words once, and not explained them.
Six hundred more runs of that seed, 64 at once, all told one story.

**Cause.** Both failures were at the first operation, so the cause had to be something that a process does once. A trace of its system calls showed two inside the bubble: a `getrandom`, and the read of `/etc/localtime`.
If a call is slow, Go takes its thread away, and runs the goroutines that are ready. With 25 ms added to each `openat` by `strace`, the seed told the failure's other story, to the nanosecond. Delays of `getrandom`, `write`, `mmap`, `munmap` and `madvise` changed nothing.

**Fix.** Replays run with `TZ=UTC`, for which Go reads no file. Eight seeds then told the same story with and without delays.
To keep the thread through every system call would be more general. It was not tried: a test whose call waits for another goroutine would hang.
