# USER7: a lock file that its holder removed let two machines in at once

**How it showed.** Programs took `flock`, started again if `fstat` showed no links, and unlinked the file before unlocking. On two mounts, two were often inside together. Found by the tester of the clients.

**Cause.** A file that is unlinked while open is kept under a hidden name. Only the mount that hid it left that name out of the count of links.

**Fix.** The inode counts its hidden names, and NFS leaves them out for every client (`internal/fs/name_hidden.go`).
Linux's own client hides such a file as `.nfsXXXX`. If the file is locked then, the inode notes which host did that, and the name is left out for all others. Under Linux 6.1 their `fstat` then gives ESTALE, as for any file that was deleted elsewhere.

**Tests.** `test/mount`: `AnUnlinkedFileHasNoLinksAnywhere`. `internal/nfs`: `HiddenNamesAreNotCountedAsLinks` and `TheNameUnderWhichLinuxKeepsAnUnlinkedFileIsNotCountedElsewhere`. The second case was also run by hand under Linux 6.1, with two host names.

**Cost.** Two new fields of the inode, under the features `hidden-links` and `linux-hidden-links`. `ls -l` on another machine shows a hidden file with 0 links. Linux 6.1's NFS client can remove such a file, but not open it by that name.

## A file that nobody had locked

Such a file kept its link for other machines too, because Linux 6.1 cannot open a name with no links, and `tar` would have failed on every temporary file.
But `tar` comes by the hidden name, and a program that had the file open does not.

**Fix.** The name is left out whether or not the file is locked. To other machines it leads to a handle of its own, by which the link is counted (`internal/nfs/hiddenname.go`, under the feature `hidden-name-handles`).
So a backup can now open a hidden file that was locked, too. Until the feature is enabled it can open neither. Such a RENAME no longer reads the file's locks, which saves a round trip.

## What no server can tell: a waiter from a temporary file's owner

All programs are on one machine. P opens `f` and locks it, and Q opens it and waits for the lock. P unlinks `f`, which Linux sends as a RENAME, and unlocks. Q gets the lock, and calls `fstat`.

- Run 1: `f` is a lock file. Q must learn that it has no name, or it enters beside whoever locks the new `f`.
- Run 2: `f` is a temporary file that P and Q share. Q wants its size, and goes on using it. Its calls must succeed.

The server gets the same calls in both, with the same handle, since all programs on a mount share one inode. It must answer that GETATTR with a link, with none, or with an error.
A link fails run 1. An error fails run 2, and so does no link. That was built, and run under Linux 6.1: the second `fstat` gave ESTALE, and so did an open of `/proc/self/fd/N`.
To refuse Q's lock fails run 2 as well. To refuse the RENAME fails the `unlink`, and no mount option turns the hiding off.

`TestTheNameUnderWhichLinuxKeepsAnUnlinkedFileIsNotCountedOnItsOwnMachine` is run 1, and is expected to fail.
