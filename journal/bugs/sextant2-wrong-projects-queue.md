# SEXTANT2: on one mount, a project with no limit can run at the pace of another project's limit

**Found by** the tester of the core, with no fault.

**How it showed.** On one native mount, 64 threads read small files of a project with `--operations 60`. A reader of new files in a project with no limit fell from 156 files a second to 0.8. Through a second mount it read 143.

**Cause.** For a handle that a front-end has not seen, it guesses the job from the connection, the uid and the procedure (`fair/guess.go`). The limited project's calls keep teaching that guess.

**Not chosen.** To put the project in the handle, as the review of 25d8cf4e proposed, would give a file a new handle when it moves, and does nothing for S3.
To let every call on a guess go at once would exempt a job that only reads new files.

**Fix.** A request that a limit holds back, on a guess from its client's habit, has its project read in the background. If the guess was wrong, it moves to the right queue (`Ticket.CheckGuess`). S3 had the same bug, for a directory that the front-end had not seen.

**Price.** One more read for each such request. A project that is not being held back pays nothing.

**Tests.** `ACallForANewFileDoesNotWaitForAnotherProjectsLimit` in `internal/fair` and `internal/nfs`, and `AGetInANewDirectoryDoesNotWaitForAnotherProjectsLimit` in `internal/s3`.
