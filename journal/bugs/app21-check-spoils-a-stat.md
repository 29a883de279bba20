# APP21: the mount's own check of open files made `lseek` to the end return an old size

**How it showed.** Another machine set a file's size, and `lseek` with `SEEK_END` here was then wrong about once in 300 times. USER5's first fix had caused it. Found by the second tester of the clients.

**Cause, fix and cost.** Those of [APP1](app1-kernel-ignores-a-stat.md). The check's notice made the kernel ignore the reply to a GETATTR that was in flight.

**Test.** `test/mount`: `AStatTellsTheKernelDespiteABusyWriter` seeks to the end after growth and after truncation, with writes in the place of the notice. The tester's own case gave no wrong answer in 2,624.
