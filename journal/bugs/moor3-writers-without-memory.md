# MOOR3: writes through a loop device were taken for those of a program that had ended

**How it showed.** A disk image on a native mount was written through a loop device, and another machine changed its mode. The write was dropped, and `fsync` of the device got EIO.
Found by the tester of the fix for [APP2](app2-writers-are-asked-at-each-sending.md), which caused it.

**Cause.** A process without memory counts as exiting. A thread of the kernel never has any, nor has its parent. A daemon whose first thread has ended looks the same.

**Fix.** The bytes of a thread that has no memory when it writes depend on no process. A process is there while any of its threads has memory, and no fatal signal.

**Tests.** `internal/mount`: `AThreadOfTheKernelIsNeverTakenToHaveGone`. `test/mount`: `ADaemonKeepsItsBytesAlthoughItsFirstThreadHasEnded`. The case above was run again on real mounts.

**Cost.** The threads of a process that is exiting without a parent are read in `/proc` at each look. That was not measured.
