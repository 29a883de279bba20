# WRITE2: an NFS READ of a multipart object could return a version that never existed

Found by the review of 7fcd523.

**How it showed.** A client appended a record, and once that was acked changed the header. A READ that overlapped both showed the new header, and the old end of the file.

**Cause.** Within an object's parts, the transaction read only the inode. The file's own chunks were scanned afterwards.

**Fix.** `mapRange` reads the own chunks of a short range with the inode, as for any file. Only the parts, which never change, are looked up later.

**Test.** `TestAReadOfAnObjectOfPartsShowsAVersionThatExisted` in `internal/fs`, which pauses the read at every step.

**Cost.** None: a scan is saved. No format has changed.
