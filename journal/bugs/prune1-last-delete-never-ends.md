# PRUNE1: the last DELETE of a large directory never ended

**How it showed.** On 128 machines, the last of some 96,000 DELETEs in one directory took over 10 s. Its client gave up and sent it to another front-end, six times, until the benchmark's deadline. The key had gone the first time.

**Cause.** That DELETE prunes the directory, which takes two scans of its tombstones. A scan read the first leaf of each lane in a batch, and every further leaf alone. Each retry began again.

**Fix.** [Scans read ahead within lanes](../design/guessed-listings.md): 3,444 round trips became 82 among 40,000 tombstones. A directory with more than 400,000 is not pruned.

**Tests.** `test/costs`: `NoLeafOfALargeDirectoryIsReadAlone`. `internal/fs`: `ADirectoryWithTooManyTombstonesIsLeftEmpty`.

**Price.** Such a directory stays, empty, and nothing prunes it later. S3 does not list it, and it stops neither a PUT at its name nor the removal of its bucket. NFS shows it.
