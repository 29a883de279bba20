# SHEET3: a checkpoint that S3 had deleted stayed in listings

Found by running S3 tools against trees that had been made through the native mount.

**How it showed.** `aws s3 rm --recursive` and `rclone purge` succeeded, and the tree was still a common prefix afterwards. A job that resumes from the last prefix would have chosen it.

**Cause.** A listing searched only implied directories for a key. Any other directory counted as a prefix, and so did a link or a special file below one. None of those is a key, so no tool deleted them.

**Fix** (`fs/object_listsearch.go`). Every directory is searched, unless it is a key itself or the caller may not list it. A link counts only if it leads to a file, or to a directory with a key. A special file does not count.

| Other ways | Why not |
|---|---|
| List an empty directory as the key `dir/` | Tools list first, and then delete. The directories become empty only afterwards, so the tree would need a run for each level |
| Let a delete remove the directories that NFS made | A program that has made a directory expects to find it |

**Test.** `internal/fs`: `ATreeWhoseKeysHaveBeenDeletedIsNoPrefix`, and the reference model, whose prefixes now come from keys alone.

**Cost.** A directory that NFS made costs what an implied one does: a search as far as its first key. A tree without keys is read whole, twice, by each listing that passes it. See also [SILT2](silt2-listing-loses-a-prefix.md).
On real processes on a busy machine, a listing that passed 2,000 empty directories took 58 to 72 ms. There, both tools now leave no prefix of a tree with empty directories and links.
