# NATIVE1: a store into bytes that another machine had just appended was lost, although `msync` succeeded. Also RECORD6 and NATIVE7

**Found by** the review of 613619b0.

**How it showed.** One machine appended a record. Another saw it in its mapping, stored into it, and called `msync`. The file kept the first one's bytes, 40 times of 40.

**Cause.** The kernel writes a page back only up to the size that it knows. A recall dropped the pages, and the next fault read the new bytes, but nothing raised that size. Growth by `ftruncate` or `fallocate` recalled nothing.

**Fix.** A READ of pages raises the kernel's size before it gives bytes beyond it, and growth recalls the leases too. A recall could not carry the size, since a mount with no pages has no lease.
The notice that raises a size then waits for the very page that is being read. So the READ waits only until the notice's thread is asleep in the kernel, by which time the size is set. A notice of no bytes raises nothing.

**NATIVE7.** During its own truncation the kernel ignores every size. The mount took that for a missed truncation, and refused the last page, so readers got SIGBUS. It now doubts no size while a truncation of its own is under way.

**Price.** Growth waits up to a second for other mounts that have the file mapped.

**Tests.** `AStoreIntoWhatAnotherMachineHasJustAddedIsSaved` and `ReadersAreServedWhileTheirOwnMachineShortensTheFile`.

**Left.** A store into a page that lies wholly beyond the kernel's size gets SIGBUS until the next `stat`, or for up to a second. During a mount's own truncation, `sendfile` may show zeros past the new end.

**Marked test of what is left.** `TestAStoreIntoAPageThatAnotherMachineHasJustAddedSucceeds` in `test/mount`. It has the SIGBUS, and not the zeros.

`ADaemonKeepsWhatItStoresAfterAnOutageOnOldLinux` once ended in a panic. Its other machine saved the mapped file with `O_TRUNC`, and a mount that looks at it just then takes it for empty, so that the store gets this SIGBUS.
A pause of 1.2 s after the truncation gave a panic at once, and 124 runs without one gave none. The test is about the date of a page, and now overwrites the file in place.
