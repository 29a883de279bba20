# USER2: on one mount, a `write` and `fsync` was lost to a mapping of its page

**How it showed.** One process kept a counter in a mapped page. Another wrote and synced 200 other bytes of that page, and 10 were zeros afterwards. Found by the tester of the clients.

**Cause.** `write` goes round the kernel's pages. The kernel drops the page before it sends the write, so the mapping could read it again first, and later write it back whole.

**Fix.** After a write to a file that has pages, and before it returns, the mount has the kernel drop that range. Pages that are written back meanwhile get the write's bytes laid over them (`internal/mount/pages.go`).

**Test.** `test/mount`: `WritesSurviveAMappingOfTheirPage`. It was run on Linux 7.3 only. Older kernels turned out to have [races of their own](moor5-writes-before-linux-6-6.md).

**Cost.** One more call to the kernel for each write to a file that is, or has lately been, mapped. Not measured.
