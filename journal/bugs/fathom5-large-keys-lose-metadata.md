# FATHOM5: a backup with rclone dropped the metadata of large keys

**How it showed.** The tester of the operator's tools followed [the recipe](../../docs/backup.md) into a directory and back. Keys of 260 and 520 MiB lost their user metadata and their content type, and both checks passed.

**Cause.** From 250 MiB, rclone 1.60 downloads in several streams, and then sets no metadata.

**Fix.** The recipe turns that off.

**Test.** `test/clients/s3.sh backup`, with that size lowered.

**Cost.** Each key is read in one stream, 16 keys at a time. That was not timed.
