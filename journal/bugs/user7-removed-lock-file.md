# USER7: a lock file that its holder removed let two machines in at once

**How it showed.** Programs took `flock`, started again if `fstat` showed no links, and unlinked the file before unlocking. On two mounts, two were often inside together. Found by the tester of the clients.

**Cause.** A file that is unlinked while open is kept under a hidden name. Only the mount that hid it left that name out of the count of links.

**Fix.** The inode counts its hidden names, and NFS leaves them out for every client (`internal/fs/hidden.go`).
Linux's own client hides such a file as `.nfsXXXX`. If the file is locked then, the inode notes which host did that, and the name is left out for all others. Under Linux 6.1 their `fstat` then gives ESTALE, as for any file that was deleted elsewhere.

**Tests.** `test/mount`: `AnUnlinkedFileHasNoLinksAnywhere`. `internal/nfs`: `HiddenNamesAreNotCountedAsLinks` and `TheNameUnderWhichLinuxKeepsAnUnlinkedFileIsNotCountedElsewhere`. The second case was also run by hand under Linux 6.1, with two host names.

**Cost.** Two new fields of the inode, under the features `hidden-links` and `linux-hidden-links`. `ls -l` on another machine shows a hidden file with 0 links. Linux 6.1's NFS client can remove such a file, but not open it by that name.

**No fix left to try.** Programs on the machine that unlinked the file still see one link, which a marked test shows. Leaving the name out for that machine too was built, and run under Linux 6.1.
The second `fstat` of a file that a program had made and unlinked gave ESTALE, and so did an open of `/proc/self/fd/N`. That breaks every temporary file.
The waiter and the owner of a temporary file share one cached inode in that kernel, so no answer can suit both. To refuse locks on such a file would break programs that lock a file after unlinking it, and the server sees the same calls from both.
No mount option turns the hiding off.

A file that nobody has locked when it is unlinked keeps its link for other machines too. The server sees the same RENAME for every temporary file, and Linux 6.1 cannot open a name with no links, so `tar` or `cp` of such a directory would fail.
Nor would hiding it mend a lock file: a program that removes one without holding its lock lets two in on a local file system too.
