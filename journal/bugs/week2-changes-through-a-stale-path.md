# WEEK2: with `dir-cache`, writes and `rm -rf` went into a directory that another machine had renamed. Also LOG17

**Found by** the review of 613619b0.

**How it showed.** One machine ran `mv results kept; mkdir results`. Another then saved `results/out`, and overwrote `kept/out`. With `cache`, a user also read and overwrote a file in a directory that had been made private (LOG17).

**Cause.** The kernel walks by cached names and modes, and the mount went by the handle at the end.

**Fix.** Before a change, a listing, or the open of a file that has changed within the cache's time, the mount asks for all the directories above, in one call.
If one has moved or has other rights, the answer is ESTALE, and the kernel walks the path afresh. A program that is in the moved directory comes back with the same request, and that second try is let through.

It is not for a program that has the directory open with `O_PATH`. `cp` and `mv` open their target so, by the old name and with no request.

**Price.** One more request for each of those calls, with either option. A program that has long held a renamed directory with `O_PATH` gets ESTALE until the new path is used.

**Tests.** `test/mount/stalenames_test.go`.

**What that left.** `cd` makes no request, so a shell that enters by the old name is taken to have been there before. [PLUG4](plug4-open-file-changed-by-an-old-path.md) and [PLUG5](plug5-rename-moves-a-stale-entry.md) were two more gaps, as were [LEAD2](lead2-path-that-cannot-be-checked.md) and [LEAD3](lead3-unseen-caller-let-through.md).
To refuse every second try would end the case of `cd`, but would fail every job whose directory is renamed.
Bytes that are older than the cache's time stay readable under old rights.

**The end of it.** Only a mount with `ro` now lets the kernel keep directories. A writable one was paying a request for each open and each change anyway, and
[one question for a path](../design/one-question-for-a-path.md) costs the same and is exact. What a writable mount loses is the cheap `stat`, and on one that may not trace, the cheap path: `trust-clock` gives that back.
The checks before changes, links and `O_PATH` went, and so did the search for a directory that was made again. The check before a listing or an open stays, for LOG17.
