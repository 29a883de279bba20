# LIMIT28: before Linux 6.6, a plain read of a growing file could find zeros

**Found by** the review of 613619b0, among the limits that [DOCK4](dock4-zeros-from-a-growing-file.md) had left.

**How it shows.** Another machine appends to a log, and a `chmod` here is held up after its reply. A `pread` that is copying the new line then finds zeros.

**Cause.** Such a kernel cannot map a file shared if its reads go round the pages. So reads go through them, and meet the races of DOCK4.

**An attempt that failed.** A build sent read-only descriptors round the pages there too, by one more condition in `pageFlags`. The test, which otherwise fails within 4 s, then found no zeros in 100 s.
But on Debian's 6.1, a shared mapping of a read-only descriptor got ENODEV. That is how `np.memmap` reads a corpus. An `open` does not say whether a mapping will follow.

The other way is to refuse to mount before 6.6, which would shut out Debian 12. That was not built.

**Fix.** DOCK4's proof says that nothing in FUSE tells whether a thread has left the two stretches of the kernel in which a raise of the size does harm. But `/proc` does, to any user: a thread
never sleeps in either, so one that has slept since, or has had 10 ms of CPU, has left. `internal/mount/grace.go` has a raise wait for that, on every kernel:

- for the thread whose change of attributes was last answered;
- after the last page is dropped, for each thread that has begun a read. A read that can reach the padding sends a GETATTR first.

Two smaller cases went with it. A write gave up the drop of its last page after 0.25 s even if the drop had not got a core, and now does so only once that is seen asleep.
An append through the pages, whose descriptor got `O_APPEND` from `fcntl`, now drops them if it has landed elsewhere.

| Reader of a growing log, beside a starved `fchmod` | Before | After |
|---|---|---|
| Linux 7.3, `--as-on-old-linux` | Zeros within 2 s | None in 100 s |
| Debian's 6.1, emulated | Zeros | None in 59 rounds, in 40 s |

**Options.** `membarrier` would wait for all threads at once, but not for one that has been preempted. A call of the mount's own could wait for the inode's lock, but the request that it serves may hold that.

**Cost.** A change of a file's attributes reads two files of `/proc`, which did not show in a `chmod` of about 2 ms on a busy machine. A file's growth is shown only when such a thread has had a core,
and up to 30 ms late if a thread that has read the file is computing.

**Tests.** `APlainReaderOfAGrowingFileFindsNoZerosOnOldLinux` and `AnAppendThatGotItsFlagFromFcntlShowsOnlyInItsPlaceOnOldLinux` failed without it.
The wait for readers, and that for a drop, close races that were found by reading. No test has shown either.

**Limits.** Threads that the mount cannot see are not waited for, nor are readers that send no GETATTR: `sendfile`, and any with `cache`. Those stay with DOCK4, whose marked test now uses a mount that cannot see.
By reading, a signal that wakes a thread just before its answer is sent can pass for its next sleep.
