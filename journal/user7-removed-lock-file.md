# USER7: a lock file that its holder removed let two machines in at once

**How it showed.** Programs took `flock`, started again if `fstat` showed no links, and unlinked the file before unlocking. On two mounts, two were often inside together. Found by the tester of the clients.

**Cause.** A file that is unlinked while open is kept under a hidden name. Only the mount that hid it left that name out of the count of links.

**Fix.** The inode counts its hidden names, and NFS leaves them out for every client (`internal/fs/hidden.go`). The `.nfsXXXX` names of Linux's own client still count, as on any server.

**Tests.** `test/mount`: `AnUnlinkedFileHasNoLinksAnywhere`. `internal/nfs`: `HiddenNamesAreNotCountedAsLinks`.

**Cost.** A new field of the inode, under the feature `hidden-links`. `ls -l` on another machine shows a hidden file with 0 links. Linux 6.1's NFS client can remove such a file, but not open it by that name.
