# BILGE10: the rclone recipe dropped `Content-Encoding` and `Cache-Control` from a backup

Seen once by a tester of S3, and shown on real processes with rclone 1.60.

**How it showed.** A key was put again with the same bytes. The next `rclone copy` left its copy without those headers, and `rclone check` passed. Between two buckets of one remote, a second `copy` was enough.

**Cause.** It is rclone's own. If only the times differ, it copies the target onto itself with `x-amz-metadata-directive: REPLACE`, and sends only the content type and the user metadata. S3 must then drop the rest.

**Fix.** The recipe gave `--no-update-modtime`. [WHARF1](wharf1-backup-keeps-old-metadata.md)'s `--ignore-times` has since taken its place, and has not the cost below.

**Test.** `test/clients/s3.sh backup`, which follows the recipe.

**Cost.** The copy of a key that has been put again with the same bytes keeps its earlier time.
