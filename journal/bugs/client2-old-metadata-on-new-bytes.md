# CLIENT2: a file that was rewritten over NFS kept the old object's mtime and MD5, so backups skipped it

Found by the review of 7fcd523, with rclone.

**How it showed.** rclone put a file, and it was rewritten in place at the same length. `rclone copy` then found nothing to transfer. One that had been put in parts could not be downloaded at all.

**Cause.** rclone keeps an mtime and an MD5 in user metadata. A write dropped the object's tag, but the stored headers were still served.

**Fix.** `s3.currentMeta`. An object with no tag shows only its `Content-Type` and its tags, in a GET, a HEAD and a copy. So files that were rewritten under earlier builds are mended too.

**Test.** `TestNewBytesAreNotDescribedByTheOldObjectsHeaders` in `internal/s3`. The case with rclone was run again, and passes.

**Cost.** User metadata that would still have been true is hidden too. No format has changed.
