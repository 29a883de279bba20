# FS15, SEC9: a download could have newer bytes than its ETag

Found by the review of 7fcd523, twice.

**How it showed.** An NFS write landed just after the start of a GET of over 4 MiB, or of an object of parts. The answer was 200, with the old ETag and the new bytes, in spite of `If-Match`.

**Cause.** The transaction read only the inode. The extents were scanned afterwards, and the check that followed looked only for a truncate.

**Fix.** `Body.open` starts again, conditions included, if the tag has gone or the ctime has moved since. After four attempts it fails with `503`.
A log that grows all the time is still served: the last attempt is content if the file is longer, and no extent in the range has a stamp later than the ctime that it describes.
An overwrite that was already on its way could pass unseen there, so that answer has [an ETag of its own](sec10-new-bytes-under-the-old-etag.md).

**Tests.** `TestADownloadHasTheBytesThatItsDescriptionIsOf` in `internal/fs`. `TestALogThatKeepsGrowingCanBeDownloaded` guards the exception.

**Cost.** None for an object that is at rest. No format has changed.

**Still open,** as the price of that fix. A large file that is being overwritten all the time cannot be downloaded meanwhile. In virtual time, one writer that never paused had 29 or 30 of 30 downloads refused.
`TestAFileThatKeepsBeingOverwrittenCanBeDownloaded` shows that, and is marked as expected to fail. No fix was tried. A download would need a snapshot of the file, or to hold its writers back.
