# USER5: `sendfile` and `copy_file_range` gave old bytes without limit, and a short file under a lock

**How it showed.** A file was open on one mount, and another rewrote it and made it longer. Seconds later both calls gave the old bytes. After `flock` they gave the new ones, cut to the old size. Found by the tester of the clients.

**Cause.** Those calls use the kernel's pages and its size, even for a file that is opened for direct I/O, and never ask whether they are current.

**Fix.** Without `cache`, the mount checks each file that is open for reading every second. If it has changed, the kernel's size is raised and its pages are dropped. Taking a lock raises the size too.

That fix checked only 64 files a second, and none that this mount was writing. Now one call has the attributes of 256 files (`ATTRS` in `internal/nfs/frontends.go`), and every open file is checked every second.
Nothing but asking can help, since the kernel answers a `sendfile` at the end of the file, or from its pages, without a call to the mount.

A file that has lost its last name, and has its old size and mtime, [keeps its pages](fuse7-pages-of-a-removed-file.md). Towards a front-end of an earlier build, the mount checks 64 files a second as before.

**Tests.** `test/mount`: `SendfileSeesWhatWasAckedElsewhere`, `SendfileIsSoonCurrentAmongManyOpenFiles`, `TimedSendfileAmongManyOpenFiles` and `SendfileFollowsAFileThatThisMountKeepsWriting`. `internal/nfs`: `TheAttributesOfManyFilesComeInOneCall`.

**Cost.** The cluster reads the inode of every open file of every mount once a second, with no bound but that each mount has one such call at a time. 4,000 mounts with 1,000 open files each would ask for 4 million a second, in 16,000 calls,
so mount a corpus with `cache`, which checks nothing. A file that is open for reading and is being written is flushed every second, and its mapping is read again. Not measured at scale.
