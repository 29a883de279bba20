# LOG1: Linux 6.1's NFS client never sends a store into a mapping

**The cause is in Linux, and no server can prevent it.** It began as [a tester's lead](leads.md), and was reproduced on Linux 6.1.

**How it showed.** A program stored into a mapping's last, partial page after a `pwrite` had extended the file. `msync` succeeded, and the byte was lost.

**Cause.** The page is sent with its old length. No WRITE on the wire has that byte.

**Why no fix is possible.** This was reasoned, and nothing was built. A run with that store sends the same calls as one without it. NFSv3 has no call for a mapping either.
So the only thing to refuse is the `pwrite`, or the WRITE of a part of a page, which every program that extends a file sends. A retry would send the same.

**Test.** None. [The promises](../../docs/promises.md#linuxs-nfs-client) list it.
