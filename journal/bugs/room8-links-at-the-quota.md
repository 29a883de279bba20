# ROOM8: a quota did not stop hard links

**Found by** a tester of 613619b0.

**How it showed.** A team was given a quota below its usage, which was the way round [HOARD2](hoard2-number-of-files.md). It made 20,000 links, the metadata was full, and another team got `ENOSPC`.

**Cause.** A link makes no inode, and only a new inode was checked against the quota.

**Fix.** A link is checked too, whatever its name. So are S3's tags, if they grow.

**Price.** A program that renames by `link` and `unlink` gets `EDQUOT` at the quota.

**Tests.** `TestNoLinkIsMadeAtTheQuota` in `test/projects`, and `TestNoTagIsAddedAtTheQuota` in `internal/s3`.
