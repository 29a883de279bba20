# APP1: `cp` made a short copy after `open` and `stat`, while another process wrote the file

**How it showed.** Another machine extended a file, while a process here wrote other bytes of it every millisecond. `cp` then left out the new part, and a mapping stayed old or got SIGBUS, 20 times of 20. Found by the second tester of the clients.

**Cause.** The kernel ignores the reply to a GETATTR or a LOOKUP if a write, a notice or another reply has ended since it asked. `stat` still shows the reply, but the kernel keeps its size, rights and pages. The mount took every reply for heeded.

**Fix.** For an open file the mount counts on no reply (`internal/mount/kernel.go`). It keeps a lower and an upper bound on the kernel's size. At each `open`, `stat` and lock, and every second, it does what is needed of three things:

- It raises the size, by [a notice that stores nothing](app12-lock-destroys-a-mapped-byte.md).
- It drops the pages.
- If the file has shrunk, or has another mode or owner, it holds back the ends of writes, and has a child process `stat` the file through `/proc`. It then checks what the kernel has. A thread of its own would be cheaper, but could never end if the mount were killed meanwhile.

That replaced the special cases for MOUNT8 and USER5.

**Test.** `test/mount`: `AStatTellsTheKernelDespiteABusyWriter`.

**Cost.** A notice for each growth, and a process for each truncation, `chmod` or `chown` that another machine makes of a file which is open here. Not measured.

By hand, on Linux 6.1: appends from two mounts, the position under a lock after a truncation, a dirty header and `sendfile` after growth were all right.

## A mount that may not look at its programs

**How it showed.** Such a mount found no descriptor in `/proc`, and left the third thing to the reply. This was known by reading. The same test then failed on a mount without `CAP_SYS_PTRACE`: another user opened a file whose mode had become 0600.

**Fix.** If the file is open for writing, a second child opens it by its id, and holds it for the one that makes the `stat`. That takes `CAP_DAC_READ_SEARCH`.
A mount that cannot make the kernel take a new mode or owner asks the cluster at each later `open` of that file.

**Tests.** `test/mount`: `AStatTellsTheKernelDespiteABusyWriterThatTheMountMayNotLookAt` and `AnUnprivilegedMountOpensNoFileByItsOldMode`.

At first the mount did not wait for that child to end, so an `umount` just after a `stat` could get EBUSY (VANG3, found by the tester of this fix). Now it does: `AStatLeavesNoProcessInTheMount`.

**Cost.** One more process for each such change, or one more round trip for each such `open`. Not measured.

Without that capability the mount could not reach the file, and the kernel could keep its old size.

## The mount looks the file up itself

**Fix.** Both children have gone. A thread of the mount looks the file up under a secret name in the mount's root, and the result shows what the kernel has (`internal/mount/ownlookup.go`).
That thread has a table of descriptors of its own, without `/dev/fuse`, so a mount that is killed meanwhile still ends. Writes through the kernel's pages are now held back too.
[The design](../design/one-kernel-inode.md) says why the file does not get a new node id.

A mount that has left its directory cannot do that. If the file is open for writing there, a page that ends short of the kernel's old size is refused with EIO, and the cluster checks each `open`.
Such a mount used to reach the file through a program's descriptor. Now its append under a lock gets EIO until a `stat`, since the position would miss the truncation. And the kernel can refuse an `open` by an old mode.

**Tests.** `test/mount`: `AnUnprivilegedMountLearnsOfATruncationDespiteBusyWriters`, `ADetachedMountGivesNoZerosForATruncatedFile` and `AMountThatIsKilledInItsOwnLookupEnds`.

**Cost.** Four round trips for each truncation, `chmod` or `chown` that another machine makes of a file which is open here, in place of one or two processes.

**Still open,** as a refusal. A detached mount has no path by which to look its files up. `TestADetachedMountAppendsUnderALockToATruncatedFile` is expected to fail.
