# SEXTANT2: on one mount, a project with no limit can run at the pace of another project's limit

**Found by** the tester of the core, with no fault.

**How it showed.** On one native mount, 64 threads read small files of a project with `--operations 60`. A reader of new files in a project with no limit fell from 156 files a second to 0.8. Through a second mount it read 143.

**Cause.** For a handle that a front-end has not seen, it guesses the job from the connection, the uid and the procedure (`fair/guess.go`). The limited project's calls keep teaching that guess.

**It is open.** No fix was tried. `ACallForANewFileDoesNotWaitForAnotherProjectsLimit` in `internal/fair` shows the wrong queue, with no mount, and is marked. 613619b0 has it too.
