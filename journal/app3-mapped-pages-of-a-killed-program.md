# APP3: the mapped pages of a killed program overwrote the job's rerun

**How it showed.** A program with 300 dirty pages was killed during a cut. If a neighbour was writing pages back too, 128 went over the rerun's file. If a thread had opened the file, all did, and the process did not end until the network returned. Found by the second tester of the clients.

**Cause.** The pages were disowned only by RELEASE, which waited behind the neighbour's. And the mount watched the opening thread, which had gone, in place of its process.

**Fix.** [Writers are asked at each sending](app2-writers-are-asked-at-each-sending.md). Those of a page are all the processes that have opened its file for reading and writing (`internal/mount/mappers.go`). If all are leaving, a page that the kernel sends late bears the date at which they began to.

**Test.** `TestTheMappedPagesOfAKilledProgramOverwriteNothingNewer` in `test/mount`.

**Cost.** Twice a second, a read of `/proc` for each such open file that has pages. That was not measured.
