# One question for a path

*2027-01-10. In force.* A mount looks at its caller's system call, and so knows which of the kernel's requests belong together. One DIRS then answers for a whole path, with the last name's LOOKUP beside it.
The kernel still keeps nothing, and no clock is trusted. So this is the default.

## The problem

Each directory of a path cost a call, since [any request for attributes may begin a system call](walking-without-leases.md). A `stat` four deep took 7 calls in a row, and Python's read 9.
Behind ragged links a sample took 1.08 s through a mount, and 0.13 s over NFS calls. Three of every five calls were views.

| Option | Why not |
|---|---|
| Let the kernel keep directories for 1 s, and confirm the path at its last name. The review of 25d8cf4e built this | A `stat` of a directory, `cd` and `O_PATH` then send no request, and were wrong in 4 of its 43 checks. It makes WEEK2 the default |
| Answer the directories from memory, and confirm them inside the LOOKUP or CREATE | A wrong path needs ESTALE, and the kernel tries only once more, and not at all for `mkdir`. Asking first needs no second try |
| One procedure for the views and the LOOKUP | The front-end must read one after the other, so it spares a hop and no read. Threads could not share their views: in a save, a file has 0.4 DIRS. It needs a fallback too |
| Mount without `default_permissions`, which halves the requests | `O_PATH` still ends at a lookup, and FIFOs would be open to all |
| **Tell the requests of one call by `/proc/PID/syscall` and the path** | Chosen. No new procedure, so it works against every front-end |

## Why it is exact

Equal registers and an equal path do not show one call, since a loop has them too. The order of requests does not either: after the lookup of a directory on which something is mounted, no request follows.
A request continues a walk only if both agree. The path is only a guess at which views to fetch, so a wrong reading of it costs a call and no wrong answer.

A model of the kernel's walk, in virtual time, found two mistakes in the first version:

- **After `./new` was created, the walk still awaited a check,** and took the first of the loop's next call for it. That rule had been added to spare a call after an outdated entry, and was removed.
- **`../a/../a`, from a directory that has since been covered by a mount,** ends where the next call begins. A walk now never awaits the directory at which its call began.

For a wrong answer, two equal calls must still begin in different directories, and the first must end early at exactly the one in which the second begins.
That needs a mount point or a failing symbolic link in the path, and another thread that moves the caller's base between the two.

A reader of the code found a third. A tree may be prepared under another name, and renamed into place during the walk. Another thread's view of its contents, from before that, would show a state that the path never had.
So a view must also be later than the answer that put each directory above it in its place.

The early LOOKUP may be served before the views. A directory that was moved away, changed and moved back could then show a state that its path never had.
So it counts only if every directory has the ctime with which it was last seen. In a busy directory the two calls go in turn.

## What it gains, and costs

Python, four directories deep, on five cores of a busy machine. Each figure is one run, and they were not strictly in turn. Creates call `fsync`. `ceph-fuse` 16 has its defaults, and three OSDs in memory.

| A second | `stat` | Read | Samples, 8 at once | Create | ...8 at once | `unlink` |
|---|---|---|---|---|---|---|
| Requests, before; now | 7; 2 | 9; 4 | 9.6; 4.1 | 10; 4 | | 8; 2 |
| Before | 278, 93 | 195, 66 | 677, 451 | 174, 153 | 391, 334 | 199, 210 |
| Now, with no early LOOKUP | 506 | 262 | 773 | 207 | 931 | 293 |
| Now | 860, 718, 826, 544 | 335, 288, 336, 249 | 1,080, 1,064, 1,037, 1,103 | 242, 125, 146, 217 | 970, 743, 548, 690 | 379, 382, 322, 286 |
| `ceph-fuse` | 983, 1,017, 1,330, 884 | 364, 360, 582, 389 | 947, 886, 801, 1,246 | 332, 267, 241, 270 | 882, 768, 705, 1,005 | 277, 229, 296, 485 |

**The aim was twice `ceph-fuse` for `stat`, and it is missed:** the mount has about three quarters of its rate, and is level for samples and unlinks.

The kernel's requests stay: eleven for that `stat`, and a look at the caller for six of them. They are now most of its time. Only a cache in the kernel removes them, so `dir-cache` is still quicker, and still not recommended.
A mount that may not trace, or runs before Linux 5.10, makes the calls that it made before.

[WEEK2](../bugs/week2-changes-through-a-stale-path.md) ended when this replaced `dir-cache` on mounts that can write. **GUEST10, PLUG3 and PUB5 are as they were.** They are of calls that send no request, or of following a move.
