# GULL2: on Linux 6.1, a refused `stat` by root took the path from another user's directory

**How it showed.** A job ran in `/m/alice/run`, and `/m/alice` had the mode 0700. A squashed root was rightly refused `stat /m/alice/run`. The job's `getcwd` then failed with ENOENT, and a tmpfs below it was detached for good.
Found by a tester of the clients, on Linux 6.1. It does not show on 7.3, and no kernel between them was tried.

**Cause.** The kernel lets root search any directory, and checks the entry by looking it up as root. It takes EACCES to mean that the entry is wrong, and drops it for all users.

**Fix.** Before Linux 7.3, the mount confirms the entry of a directory that the kernel has already, and refuses that thread's next request for it instead.
The kernel asks for the attributes before any `stat`, `open`, `chdir` or step through it. With a cache, those of such a directory are no longer kept.

**Test.** `TestARefusedRootTakesNoDirectoryFromItsUser` in `test/mount`. It cannot choose its kernel, so it checks that the lookup succeeds, and that the calls are still refused.
By hand on 6.1, the first case passes. So do two users in a loop against ten kinds of call by root, with no cache, `dir-cache` and `cache`.

**Cost.** A call that asks for no attributes is not refused: `mkdir` of that name gets EEXIST, and an `open` with `O_PATH` succeeds. Only that descriptor's first use is refused.
So a root who means to can reach a directory that another user has used on this machine, with the rights of the squashed user. It could become that user anyway.
Nobody gains whom the kernel itself refuses. That is open as [FOAM3](foam3-late-refusal-is-got-round.md), since which a caller who overrides modes but cannot change its user is refused at once, and drops the entry.

A file's entry was dropped all the same, and so was a directory's if the mount could not tell the caller from others.

## The refusal is given at once

**Fix.** The kernel keeps an entry whose lookup fails with ENOMEM or EINTR, and programs repeat a call after EINTR. So before Linux 7.3 the mount answers ENOMEM in place of EACCES,
if the kernel may have that name (`refuseLookup` in `internal/mount/search.go`). It now remembers the names of files too. Late refusals have gone, and with them [FOAM3](foam3-late-refusal-is-got-round.md) and [BOOM3](boom3-unused-late-refusal.md).

**Tests.** `test/mount/refused_test.go`.

**Cost.** No round trip, and about 200 bytes for each name that the kernel has. The error misleads, so the mount logs the true one. It also tells the caller that the name has been used on this machine.
Only a caller whom the kernel admits and the cluster refuses can meet it.
