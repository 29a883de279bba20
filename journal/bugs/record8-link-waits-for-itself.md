# RECORD8: a `link` into a mount's top waited for itself for 10 s

**Found by** the review of 613619b0.

**Cause.** To give the kernel a new mode or a smaller size, the mount looks the file up under a secret name. That lay in the top, whose lock the `link` held.

**Fix.** The secret names lie in a secret directory, which no program can lock. The mount has the kernel cache it when it starts. inotify on the top no longer shows those names either.

**Test.** `TheKernelIsToldOfANewModeWhileTheTopIsLocked`.

**Left.** If the kernel has dropped that directory for want of memory, one such call can still wait. To hold it open would keep `umount` busy.

**Marked test of what is left.** `TestTheKernelIsToldOfANewModeAfterItHasDroppedItsNames` in `test/mount`. A remount has the kernel drop the directory.
