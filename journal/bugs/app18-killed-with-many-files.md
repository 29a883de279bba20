# APP18: a killed program with many open files overwrote the job's rerun

**How it showed.** A program with 40 files was killed during a cut. It took 20 s to end, and 31 files of the rerun got its bytes. Found by the second tester of the clients.

**Cause.** A dying process closes its files one at a time. Each `close` waited half a second, and dated only its own file's blocks.

**Fix.** [Writers are asked at each sending](app2-writers-are-asked-at-each-sending.md), so all its blocks bear the date of the kill. Once one call of a thread has been given up, its next ones wait 10 ms.

**Test.** `TestAKilledProgramWithManyFilesOverwritesNothingNewer` in `test/mount`.

**Cost.** See that account.
