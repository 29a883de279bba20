# APP3: the mapped pages of a killed program overwrote the job's rerun

**How it showed.** A program with 300 dirty pages was killed during a cut. If a neighbour was writing pages back too, 128 went over the rerun's file. If a thread had opened the file, all did, and the process did not end until the network returned. Found by the second tester of the clients.

**Cause.** The pages were disowned only by RELEASE, which waited behind the neighbour's. And the mount watched the opening thread, which had gone, in place of its process.

**Fix.** [Writers are asked at each sending](app2-writers-are-asked-at-each-sending.md). Those of a page are all the processes that have opened its file for reading and writing (`internal/mount/mappers.go`). If all are leaving, a page that the kernel sends late bears the date at which they began to.

**Test.** `TestTheMappedPagesOfAKilledProgramOverwriteNothingNewer` in `test/mount`.

**Cost.** Twice a second, a read of `/proc` for each such open file that has pages. That was not measured.

**Still open.** A child that has inherited only the mapping makes no call that names it. If it is killed while the opener lives, its pages count as the opener's. `TestThePagesOfAKilledChildOfALivingMapperOverwriteNothingNewer` shows it.
Left to try: never to give a page a later date than its arrival in the mount, at the price of EIO for living programs whose mapped file another machine changes during an outage.
