# YARD2, FATHOM4: an interrupted rclone backup emptied the last good one

**How it showed.** The tester of [WHARF1's fix](wharf1-backup-keeps-old-metadata.md) killed a front-end during a second backup of 600 keys to a directory. Only 75 were left there, and the recipe restored those with no error. The tester of the operator's tools found the same with Ctrl-C (FATHOM4).

**Cause.** That fix gave `--backup-dir`. rclone moves each old file away when it queues its transfer, long before the new copy is whole.
Even without that it writes in place, so files that were in flight were left with wrong bytes.

**Fix.** Each run makes a new directory, which takes the backup's name only once it has been checked and synced.

**Test.** `test/clients/s3.sh backup` cuts a second run short.

**Cost.** Each backup to a directory takes its own room. A key that has been deleted is in the earlier ones only.
So is a prefix that an earlier run chose with a filter, as the tester of this fix showed (SHROUD1). The page had not said how to copy one prefix at a time, and now does.
