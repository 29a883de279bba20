# ROOM8: a quota did not stop hard links

**Found by** a tester of 613619b0.

**How it showed.** A team was given a quota below its usage, which is the way round [HOARD2](hoard2-number-of-files.md). It made 20,000 links, the metadata was full, and another team got `ENOSPC`.

**Cause.** A link makes no inode, and only a new inode was checked against the quota.

**Fix.** A link is checked too. The hidden name that a mount gives an open file is not, since that is a step of a removal.

**Price.** A program that renames by `link` and `unlink` gets `EDQUOT` at the quota.

**Test.** `TestNoLinkIsMadeAtTheQuota` in `test/projects`.

**What is left.** Links whose names look hidden, and S3's tags, still pass. `internal/s3`: `NoTagIsAddedAtTheQuota` is marked.
