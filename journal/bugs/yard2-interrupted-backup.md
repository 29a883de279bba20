# YARD2, FATHOM4: an interrupted rclone backup emptied the last good one

**How it showed.** The tester of [WHARF1's fix](wharf1-backup-keeps-old-metadata.md) killed a front-end during a second backup of 600 keys to a directory. Only 75 were left there, and the recipe restored those with no error. The tester of the operator's tools found the same with Ctrl-C (FATHOM4).

**Cause.** That fix gave `--backup-dir`. rclone moves each old file away when it queues its transfer, long before the new copy is whole.
Even without that it writes in place, so files that were in flight were left with wrong bytes.

**Fix.** Each run copies into a new directory. Once that has been checked and synced, its files are linked over the backup's, so each of those is always whole.

A first form gave the new directory the backup's name. The restore then lacked whatever that run had not copied, such as the other prefixes (SHROUD1, by the tester of this fix), or everything after a run on an empty bucket (by `test/clients/nfs.sh backup`).

**Test.** `test/clients/s3.sh backup` cuts a second run short.

**Cost.** A backup to a directory takes twice the room while it runs.
