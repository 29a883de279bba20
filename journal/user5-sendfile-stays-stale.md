# USER5: `sendfile` and `copy_file_range` gave old bytes without limit, and a short file under a lock

**How it showed.** A file was open on one mount, and another rewrote it and made it longer. Seconds later both calls gave the old bytes. After `flock` they gave the new ones, cut to the old size. Found by the tester of the clients.

**Cause.** Those calls use the kernel's pages and its size, even for a file that is opened for direct I/O, and never ask whether they are current.

**Fix.** Without `cache`, the mount checks each file that is open for reading every second. If it has changed, the kernel's size is raised and its pages are dropped. Taking a lock raises the size too.

**What remains.** A mount checks 64 files a second, so with more than that open and idle, a change takes longer to show. It does not check a file while it is itself writing it. The mount cannot tell `sendfile` from `mmap`,
nor see a call that the kernel answers alone, and without a bound 4,000 clients with many files open would use up the cluster.

**Test.** `test/mount`: `SendfileSeesWhatWasAckedElsewhere`.

**Cost.** Up to 64 GETATTRs a second from each mount, and one for each lock that is granted. A mapping is read again after any change to its file, also one that this mount made. Not measured.
