# TOOL1: an older build's cluster was opened, served as zeros, and freed

**How it showed.** The review of 7fcd523 upgraded a cluster of c402a56. Every GET returned zeros, and after 45 s most of the data was gone.

**Cause.** ad61e82 reversed the keys of chunks, with no feature and no version. `test/faults/upgrade` built one tree twice, so it could not see that.

**Fix.** Opening the namespace looks for a file's chunk, and refuses the cluster if that has the old kind of key. So does `shoal upgrade`. A cluster that has any feature is spared the look:
it was formatted by a later build, or has passed. At first the look ended after 100,000 records, and missed a cluster whose oldest records were that many empty files and names.
It now goes on until it finds a chunk, and does not count towards the time-out of a join.

`test/faults/upgrade` now also builds 7fcd523 from the repository's history, and moves every node from it to this tree and back, under checked load.

**Tests.** `TestAClusterOfAnUnreleasedFormatIsRefused` and `TestUpgradeFromTheLastReleaseAndBack`, in `test/faults/upgrade`. Both skip, and say so, in a checkout without that history.
`internal/fs`: `AnUnreleasedFormatIsRefusedBehindManyEmptyFiles`. It takes the place of a test that had c402a56 write 64,000 empty files, which passed with the fix, but took a minute.

**Cost.** Until `shoal upgrade` has been run, each session reads the leaves up to the first file with data when it joins. Those are usually few, but with only empty files they are all. Not measured.
