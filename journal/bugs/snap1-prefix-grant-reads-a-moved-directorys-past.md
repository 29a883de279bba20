# SNAP1: a grant of a prefix reached what a snapshot had elsewhere

Found on real processes, with boto3, by a tester of snapshots. It was never released.

**How it showed.** `bob/gift/secret` was deleted after a snapshot, and `bob/gift` was then moved to `alice/gift`.
A key that was granted only `alice/` could get, list and copy `alice/gift/.snapshot/v1/secret`. So it could if an emptied directory was renamed to become the prefix itself.

**Cause.** `DIR/.snapshot` follows the directory, wherever that was. NFS checked that it had been within the export. S3 passed the root as that bound, since grants of prefixes were built at the same time.

**Fix.** The prefix's names are looked up in the snapshot, and `DIR` must have been below what they lead to. Using today's inode of the prefix as the bound would have left the second case open.

**Test.** `TestAGrantOfAPrefixReachesOnlyWhatASnapshotHadBelowIt` in `internal/s3`.

**Price.** One more transaction for such keys, from final hints. A key with two prefixes must use the one that the directory was below.
