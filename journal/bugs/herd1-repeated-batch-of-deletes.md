# HERD1: a repeated DeleteObjects could outlast its client's patience on every front-end

**How it showed.** CI found it, on a virtual machine that its host had slowed to under half its speed. In `TestTrainingCycleOnProcesses/s3`, with 80 front-ends and no fault,
one request timed out on six front-ends in a row, just as the last of a checkpoint's 10,000 keys were deleted. The cut-down log does not name the request,
and a rerun did not hang. That this bug was the cause there is by reading; the simulation shows the bug itself.

**Cause.** A delete that finds its key gone already [finishes the pruning](known10-held-delete-prunes-a-touched-directory.md) of its directory. Each key of a batch did that for itself.
An emptied directory has to be read whole and then fenced, and a wide one lies in 1,024 leaves. Meanwhile each further key of the batch left its trace, which reprieved the directory, so that all began again.
A repeated batch of 250 keys took 490,000 to 670,000 operations through one front-end. If that took over the client's 10 s, the next front-end started from nothing.

**Fix.** A session's deletes share their reading of a directory (`survey`), and those that find it empty take turns to prune it. The same batch now takes 43,000 to 75,000 operations.

**Test.** `internal/fs`: `ARepeatedBatchOfDeletesDoesNotReadItsDirectoryForEachKey`.

**Cost.** One more round trip for each directory that a DELETE prunes.
