# APP15: a synced store was dropped, and rights were judged by an old mode

**How it showed.** While a process here kept writing a file, another machine extended it. After `fstat`, a store into the new part was lost although `msync` succeeded. After a `chmod 600` elsewhere, another user still opened it. Found by the second tester of the clients.

**Cause, fix and cost.** Those of [APP1](app1-kernel-ignores-a-stat.md): a write-back stops at the kernel's size, and the kernel checks rights by its own copy of the mode.

**Test.** `test/mount`: `AStatTellsTheKernelDespiteABusyWriter`.
