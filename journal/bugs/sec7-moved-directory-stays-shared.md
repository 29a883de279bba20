# SEC7: a directory that was moved out of a shared bucket stayed shared

**How it showed.** After `mv /scratch/run-2 /archive/` over NFS, another user's key with a grant on `archive` deleted `run-2/model`, although the modes forbade it. Found by the review of 7fcd523.

**Cause.** `Shared` is a flag of each directory, which a rename leaves, and a grant counted wherever that flag was set.

**Fix.** `follow`, by which every key is walked, lets a grant count only while each directory from the bucket down is shared. Nothing stored changes, so directories that were moved before the upgrade are safe too.

**Test.** `internal/s3`: `ADirectoryThatIsMovedOutOfASharedBucketIsNotShared`.

**Cost.** A `chmod` or `chown` of a bucket or a directory now ends the sharing below it too. No more is read: the walk watched those inodes already.
