# SPINDRIFT1: last closes start processes without limit

**Still open.** The tester of the fix for [SPUME4](spume4-locks-that-did-not-wait.md), which caused it, showed it with `--as-on-old-linux`. That fix stays, since its bug lost data.

**How it shows.** Before Linux 6.16, a program ends with locks on many files that another has open for writing, and has read. The mount starts a process for each, all at once.
With 300 files, 165 ran together, and were gone in 1.6 s. In an outage all 300 stayed, and took 840 MiB. Every lock was released in the end. By reading, about 10,000 would pass Go's limit of threads, and end the mount.

**Cause.** `Release` answers the kernel first, and then waits for write-backs, so the kernel's limit on requests does not bound it.

**No fix has been tried.** One to try: a semaphore around that wait in `BeforeRelease`.

**Test.** None yet.
