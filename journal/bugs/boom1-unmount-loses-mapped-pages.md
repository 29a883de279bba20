# BOOM1: before Linux 6.16, an unmount lost the pages that a `munmap` had just begun to write

It was [a lead](leads.md): an unmount just after a last close logged that mapped pages might not have been written.

**How it showed.** On Linux 6.1, a program mapped 4 MiB of a file, closed its descriptor, filled the mapping, unmapped it, and called `umount` at once.
Every call succeeded. In 7 of 30 turns the file lacked between 0.5 and 1 MiB. It needed no lock. Nothing was lost in 4 turns in which the `close` came after the `munmap`.

**Cause.** On those kernels `munmap` does not wait for its write-backs, and they do not keep the mount busy. The unmount ends the kernel's connection, with all that it has yet to send.

**Fix.** While a file is open for reading and writing, the mount holds a copy of itself that is attached nowhere (`anchor.go`). An unmount still succeeds, but the connection lasts until the kernel has reported those files' last closes, which follow their write-backs.
The wait for write-backs before a lock goes ([SPUME4](spume4-locks-that-did-not-wait.md)) reaches the file through that copy too. Then none of 30 turns lost anything, and no unmount was refused.

**Tests.** `test/mount`: `AnUnmountLeavesTheKernelItsWriteBacksOnOldLinux` and `ALastCloseAfterAnUnmountWaitsForWriteBacksOnOldLinux`. A newer kernel cannot show the loss, so they check only that the connection lasts, and that something waits.

**Cost.** Before Linux 6.16, the mount's process can outlive an unmount by half a second more, and in an outage for as long as such pages wait. As with write-behind, `umount` returns before they are durable. No format or protocol changes.

**Second fix.** The copy needed `CAP_SYS_ADMIN`, and the mount to be at its directory. Now the mount finds itself wherever it has been bound. Without the capability it holds a plain descriptor until the last close, so `umount` fails with EBUSY.
If it is attached nowhere that it can see, it refuses to open a file for both reading and writing. The tests are `TheUnmountOfABoundMountLeavesTheKernelItsWriteBacksOnOldLinux` and `ADetachedMountOpensNothingThatCanBeMappedForWritingOnOldLinux`.
On Linux 6.1, an unprivileged mount lost pages in 8 turns of 8 before, and in none after. Each first `umount` then got EBUSY.

If [the way to its directory hangs](gaff1-open-waits-for-the-mount-point.md), an open goes on after a second, and the copy is made when the way is free. An unmount has to go the same way.
