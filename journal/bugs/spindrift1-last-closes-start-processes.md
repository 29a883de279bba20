# SPINDRIFT1: last closes started processes without limit

The tester of the fix for [SPUME4](spume4-locks-that-did-not-wait.md), which caused it, showed it with `--as-on-old-linux`.

**How it showed.** Before Linux 6.16, a program ended with locks on many files that another had open for writing, and had read. The mount started a process for each, all at once.
With 300 files, 165 ran together, and were gone in 1.6 s. In an outage all 300 stayed, and took 840 MiB. Every lock was released in the end. By reading, about 10,000 would have passed Go's limit of threads, and ended the mount.

**Cause.** `Release` answers the kernel first, and then waits for write-backs, so the kernel's limit on requests did not bound it.

**Fix.** At most 16 last closes have a process at once, and at most one for each file (`awaitWriteBacksInTurn`). The others wait, and keep their locks meanwhile.
An unlock that a program asks for needs no such place. In the same outage, the 300 files had 16 processes, which took 43 MiB.

**Test.** `test/mount`: `LastClosesStartFewProcessesOnOldLinux`.

**Cost.** While 16 files all have slow write-backs, such a last close of another file keeps its lock until one of them is done.
