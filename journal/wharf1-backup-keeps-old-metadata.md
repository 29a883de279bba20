# WHARF1: a repeated rclone backup kept old user metadata

Found on real processes by two testers of the operator's tools, each by themselves.

**How it showed.** A key got other user metadata or another content type, and kept its bytes. The next backup, its check and a restore all succeeded, and the restored key had the old ones.

**Cause.** rclone skips a key whose size and MD5 agree, and its `check` compares no metadata.

**Fix.** The recipe gives `--ignore-times`, in both directions.

**Test.** `test/clients/s3.sh backup`, which follows the recipe.

**Cost.** Every run sends every key, and so does a restore that is run again. The recipe's check already read them all.
