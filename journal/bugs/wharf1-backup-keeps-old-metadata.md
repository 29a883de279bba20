# WHARF1: a repeated rclone backup kept old user metadata

Found on real processes by two testers of the operator's tools, each by themselves.

**How it showed.** A key got other user metadata or another content type, and kept its bytes. The next backup, its check and a restore all succeeded, and the restored key had the old ones.

A key that was put again with the same bytes also kept its old time in the copy (KETCH3, found by the tester of the fix for [BILGE10](bilge10-rclone-drops-headers.md), whose `--no-update-modtime` caused it).

**Cause.** rclone skips a key whose size and MD5 agree, and its `check` compares no metadata.

**Fix.** The recipe gives `--ignore-times`, in both directions.
In a directory, rclone also left the extended attributes of metadata that a key no longer had. So there the recipe makes a new directory for each run. It first gave `--backup-dir`, which caused [YARD2](yard2-interrupted-backup.md).

**Test.** `test/clients/s3.sh backup`, which follows the recipe.

**Cost.** Every run sends every key, and so does a restore that is run again. The recipe's check already read them all.
Each backup to a directory takes its own room, until it is deleted.
