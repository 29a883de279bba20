# LABEL1: `getxattr` of a busy directory got EIO

Found by [the last audit](../runs/last-testers-and-audit.md#the-last-audit), in the part `programs` with seed 70262. It is open, and has no marked test.

**How it showed.** With no fault yet, a native mount read an attribute of a directory that S3 clients were filling, just as another mount set its first attribute. The front-end answered `NFS3ERR_IO`.
The next read was right, and `fsck` was clean. It showed once in three runs of that part.

**Likely cause, by reading.** A view can find an inode past an intent, and so later than the leaf from which it then reads the attributes. `readXattrs` tries again, but calls them damaged
as soon as it sees the same ctime, without reading them a second time. That code is the same in 613619b0.

**A fix to try.** [This patch](label1-getxattr-gets-eio.patch) reads them again first. It is unproved: random races in the simulation did not show the bug without it, nor did a reader that was paused beside a `mkdir` or a rename.
