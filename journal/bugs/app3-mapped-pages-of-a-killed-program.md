# APP3: the mapped pages of a killed program overwrote the job's rerun

**How it showed.** A program with 300 dirty pages was killed during a cut. If a neighbour was writing pages back too, 128 went over the rerun's file. If a thread had opened the file, all did, and the process did not end until the network returned. Found by the second tester of the clients.

**Cause.** The pages were disowned only by RELEASE, which waited behind the neighbour's. And the mount watched the opening thread, which had gone, in place of its process.

**Fix.** [Writers are asked at each sending](app2-writers-are-asked-at-each-sending.md). Those of a page are all the processes that have opened its file for reading and writing (`internal/mount/mappers.go`). If all are leaving, a page that the kernel sends late bears the date at which they began to.

**Test.** `TestTheMappedPagesOfAKilledProgramOverwriteNothingNewer` in `test/mount`.

**Cost.** Twice a second, a read of `/proc` for each such open file that has pages. That was not measured.

## If another program that maps the file lives

**How it showed.** A child that had inherited only the mapping was killed, and its page went over the rerun's. And if a second program had the file open, the pages that had waited for room through the outage were dated by the end of their wait.

**Fix.** A child cannot end before its dirty pages have reached the mount. So the mount lists the descendants of the file's openers as each page comes (`internal/mount/descendants.go`).
If one of them, or an opener, is killed, and an outage has held calls up since, the file is looked at before anything is sent. If it has changed, the page bears the date of the kill (`internal/mount/writebehind/sharers.go`).

Without an outage, or if the file is unchanged, the kill is forgotten. Pools of workers are commonly ended by SIGTERM, and their parent wants their pages.

**Tests.** `test/mount`: `ThePagesOfAKilledChildOfALivingMapperOverwriteNothingNewer`, `TheWaitingPagesOfAKilledProgramOverwriteNothingNewer` and `AParentKeepsThePagesOfKilledChildrenIfNobodyElseWrites`. `internal/mount`: `ADescendantLeavesOnlyIfItIsKilled`.

**Cost.** The mount cannot tell whose a page is, nor whether a descendant maps the file. So a living program can get EIO if, in one outage, any of its descendants is killed and the file is changed elsewhere.
The lists of children in `/proc` are read for each batch of pages, and twice a second. That was not measured.

**What the kernel must provide.** `/proc/PID/task/TID/children`, which the common distributions' kernels have.

## A child that is killed unseen, before Linux 6.15

**How it showed.** Those kernels do not tell how a process ended once it has been reaped, so a child counted as killed only if the mount saw it dying. One whose page had left the kernel already was gone between two looks,
and that page went over the rerun's. This was found by reading, and then shown on a mount that does without that news. No older kernel was tried.

**Fix.** A descendant whose end the mount has not seen, and cannot learn, counts as killed.

**Test.** `test/mount`: `ThePagesOfAChildThatIsKilledUnseenOverwriteNothingNewerOnOldLinux`.

**Cost.** On those kernels, a descendant that merely ends during an outage can bring its living ancestor the same EIO as one that is killed.

## The refusal, which is still open

That EIO refused a living program its own pages, even if the descendant had stored nothing and the other machine had changed only the mode.

**A fix that was taken back.** With [conditional write-back](../design/conditional-write-back.md) we took it that it no longer matters who has dirtied a page. The lists of descendants and the sharers were deleted, and a killed helper's `close` disowned only its own writes.
That ended the EIO. But a killed child's page then went silently over a rerun that wrote the old bytes or left a hole ([GAFF2](gaff2-pages-outlast-their-program.md)). So all three are back.
To go by the file's mtime might spare a page after a `chmod`. That was not tried, and a rerun can set the mtime.

**Test.** `test/mount`: `AParentKeepsItsMappedPagesAlthoughAHelperIsKilledInAnOutage` is expected to fail.

## Pools of workers, with no outage

**How it showed.** Eight ranks on a mount each filled interleaved rows of one `np.memmap`, through `with multiprocessing.Pool(4)`. That ends its workers by SIGTERM. In 16 rounds of 20, some rank's `flush` got EIO. On two mounts, none of 15 did.

**Cause.** A killed program's `close` gave up after half a second, and dated all the file's mapped pages. Pages that eight machines keep changing take longer than that to be merged.

**Fix.** If the file may be mapped for writing, that `close` now waits until its pages are stored, unless there is an outage. None of 20 rounds got EIO then. [GAFF2's sixth fix](gaff2-pages-outlast-their-program.md#on-every-kernel) alone had left 4 of 16.

**Cost.** Such a program ends later if the cluster is slow. The median round took 1.31 s against 1.21, on four busy cores.

**Test.** `test/mount`: `TimedAParentKeepsTheSlowPageOfAKilledWorkerBesideAnotherMachinesBytes`.

## With one mount

No other machine is needed. A parent stored and called `msync` every 10 ms. Its child, which had also stored, was killed 50 ms into a freeze of all front-ends for 3 s.
In 4 of 24 jobs the child's page and the parent's later stores were dropped, and each `msync` said EIO. The mount takes its own write for the change. The marked test does not have this case.
