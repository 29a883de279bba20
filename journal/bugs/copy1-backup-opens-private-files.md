# COPY1: the rclone recipe let anybody read a private file

**Found by** the review of 25d8cf4e, which kept a second copy on another cluster. A stranger read there a file that had been 0600.

**Cause.** S3 carries no modes. A new bucket has 0755, and its objects 0644. So it was in a directory, under the usual umask, and in a bucket that was restored.

**Fix.** The recipe gives the top of each copy mode 0700 before it sends a key. It cannot tell over S3 whether a store is a Shoal cluster, so it sends nothing to a bucket until `$BACKUP_CLUSTER` says.

**Options.** To take `x-amz-acl: private` for 0700 would close every bucket that rclone makes. A header of our own for the mode would still show the names.
rclone's `crypt` would change the form of every existing backup, and lengthen its keys. A warning is no fix.

**Test.** `test/clients/s3/backup.sh`. With the old page, its stranger read the copy.

A tester saw that an empty `$RESTORED`, or a `$BACKUP` with no bucket, would give mode 0700 to `/`, and shut out every user. The recipe now refuses both.

**Price.** A script must set one more variable. What is restored is closed until an operator has given it its owners and modes.

The manual's first export was all of `/`, writable. It is now the corpus, read-only, and the checkpoints.
