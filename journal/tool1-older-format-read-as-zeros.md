# TOOL1: an older build's cluster was opened, served as zeros, and freed

**How it showed.** The review of 7fcd523 upgraded a cluster of c402a56. Every GET returned zeros, and after 45 s most of the data was gone.

**Cause.** ad61e82 reversed the keys of chunks, with no feature and no version. `test/faults/upgrade` built one tree twice, so it could not see that.

**Fix.** Opening the namespace looks for a file's chunk, and refuses the cluster if that has the old kind of key. So does `shoal upgrade`. A cluster that has any feature is spared the look:
it was formatted by a later build, or has passed. The look ends after 100,000 records, so it would miss a cluster whose oldest records are that many empty files and names.

`test/faults/upgrade` now also builds 7fcd523 from the repository's history, and moves every node from it to this tree and back, under checked load.

**Tests.** `TestAClusterOfAnUnreleasedFormatIsRefused` and `TestUpgradeFromTheLastReleaseAndBack`, in `test/faults/upgrade`. Both skip, and say so, in a checkout without that history.

**Cost.** Until `shoal upgrade` has been run, each session reads the first few leaves when it joins.
