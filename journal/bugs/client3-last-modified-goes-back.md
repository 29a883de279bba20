# CLIENT3: a key's `Last-Modified` went back when a file was renamed over it

Found by the review of 7fcd523, with the AWS CLI.

**How it showed.** After `mv latest.pt.tmp latest.pt`, `aws s3 sync` left a mirror with the previous checkpoint, and `If-Modified-Since` got a 304 for a version that had gone.

**Cause.** `Last-Modified` was the file's mtime, which a rename keeps and `cp -p` sets back.

**Fix.** It is now `fs.Object.Changed`: the latest of the file's ctime, and the times at which the directories and links in its key were given their names. So it also moves when
a directory is renamed into place, or a link is turned. Reads, listings and the conditions of writes all use it, and so do the ages of lifecycle rules. A file that was written over NFS shows its mtime as `x-amz-meta-mtime`, so rclone still keeps that.

**Test.** `TestAKeyThatLeadsToAnOlderFileIsNotCalledUnmodified` in `internal/s3`. The case with the AWS CLI was run again, and passes.

**Cost.** No more reads, and no change of format. A `chmod`, or a rename of a directory above it, makes `aws s3 sync` copy a file again.
