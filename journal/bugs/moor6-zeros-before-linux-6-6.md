# MOOR6: before Linux 6.6, a reader found zeros in a file that its own machine was writing

**How it showed.** On Linux 6.1, programs followed a file with `read` while another wrote lines to it. Up to a tenth of the lines came as zeros. Found by a tester of the clients.

**Cause.** That of [MOOR5](moor5-writes-before-linux-6-6.md). The last page was read in again before the WRITE had come, and the reply then raised the size over its padding.

**Fix.** A file that is open only for writing cannot be mapped, and now goes round the pages on every kernel. One that is open for reading too has MOOR5's fix.
Three readers on Linux 6.1 then found no wrong line among 281 with the first, and 1,102 with the second.

**Test.** `test/mount`: `AsOnOldLinux`.

**Cost.** None beyond MOOR5's.
