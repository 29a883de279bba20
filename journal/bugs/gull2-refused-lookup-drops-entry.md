# GULL2: on Linux 6.1, a refused `stat` by root took the path from another user's directory

**How it showed.** A job ran in `/m/alice/run`, and `/m/alice` had the mode 0700. A squashed root was rightly refused `stat /m/alice/run`. The job's `getcwd` then failed with ENOENT, and a tmpfs below it was detached for good.
Found by a tester of the clients, on Linux 6.1. It does not show on 7.3, and no kernel between them was tried.

**Cause.** The kernel lets root search any directory, and checks the entry by looking it up as root. It takes EACCES to mean that the entry is wrong, and drops it for all users.

**Fix.** Before Linux 7.3, the mount confirms the entry of a directory that the kernel has already, and refuses that thread's next request for it instead (`internal/mount/refused.go`).
The kernel asks for the attributes before any `stat`, `open`, `chdir` or step through it. With a cache, those of such a directory are no longer kept.

**Test.** `TestARefusedRootTakesNoDirectoryFromItsUser` in `test/mount`. It cannot choose its kernel, so it checks that the lookup succeeds, and that the calls are still refused.
By hand on 6.1, the first case passes. So do two users in a loop against ten kinds of call by root, with no cache, `dir-cache` and `cache`.

**Cost.** A call that asks for no attributes is not refused: `mkdir` of that name gets EEXIST, and an `open` with `O_PATH` succeeds. Only that descriptor's first use is refused.
So a root who means to can reach a directory that another user has used on this machine, with the rights of the squashed user. It could become that user anyway.
Nobody gains whom the kernel itself refuses. That is open as [FOAM3](foam3-late-refusal-is-got-round.md), since which a caller who overrides modes but cannot change its user is refused at once, and drops the entry.

**Still open: a file's entry is dropped all the same.** `/proc` then shows the file as deleted, and by the kernel's rule a mount over it is detached. Its descriptors go on working.
The mount does not know by which names the kernel has a file. No fix for that has been tried.
A directory's entry is dropped too if the mount cannot tell the caller from others, as in a container. So it is with a cache if the caller is not root, since the kernel may have admitted that one by an old mode.
`TestARefusedRootTakesNoFileFromItsUser` is expected to fail.
