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

**Limits.** Threads that the mount cannot see are not waited for, nor are readers that send no GETATTR: `sendfile`, and any with `cache`. `sendfile` stays with DOCK4, whose marked test now uses a mount that cannot see.
The rest is open, since a mount could refuse such set-ups: `AnUnseenReaderOfAGrowingFileFindsNoZerosOnOldLinux` is expected to fail.
By reading, a signal that wakes a thread just before its answer is sent can pass for its next sleep.

## What a tester found

A thread that had read the file once was waited for at every growth, for as long as the file stayed open. The wait is for CPU time, so a starved thread held up every other reader.
The mount now notes the thread's `syscr` in `/proc` while it serves the GETATTR. The kernel raises that as a read returns, so a thread whose count has moved has left.

| One read of new bytes, with `--as-on-old-linux`, in ms | Before | After |
|---|---|---|
| Alone | 1 to 4 | 1 to 4 |
| An earlier reader is computing | 52 to 71 | 3 to 4 |
| It does so at nice 19, beside two busy threads on its core | 4,655 to 5,357 | 2 to 4 |
| Such a thread has made one `fchmod`: only the first read waits | 3,468 | 3,017 |
| The reader is stopped, or gets a signal every 0.5 ms | 1 to 34 | 2 to 14 |

By reading, an `exec` locks that file of `/proc`, and before Linux 5.7 does so while it reads the program. So the count is fetched by a goroutine that may be left behind.
A read at the end of a file took 622, 380 and 462 µs, against 506, 482 and 399 without the count, on a busy machine.
The wait remains where the mount may not trace the reader. `ARaiseDoesNotWaitForAThreadWhoseReadHasReturned` and `ARaiseWaitsForARunnableThreadThatHasEndedNoRead` hold the two sides.
