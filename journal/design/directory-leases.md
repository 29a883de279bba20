# A mount leases the directories that it walks often

**The problem.** With no options a mount promises that every call is current, and so asked about each directory in each path. By the front-ends' own counts, a `stat` four deep took 7 requests,
a read in Python 11, and `import torch` 53,500. On 4,000 clients that import is over two minutes of the whole planned rate.

| Option | For | Against |
|---|---|---|
| Cache directories for a time (`dir-cache`) | Exists | Gives up promise 2 |
| Answer for directories from memory, and have the last call check the whole path | No clock, and nobody waits | A call may end at a directory, and FUSE does not say which request is the last. Every lookup would read the root's leaf |
| Commit, and hold the ack of a directory's change for 10 ms | No state. A prototype made `stat` 2.5 times as fast | Below |
| The same, with the lease in the kernel | Spares the kernel's requests too: 4.3 times | The kernel counts from when it takes the reply in, by a clock that stops in a suspension |
| **A mark in the inode. A change takes it off, waits, and only then commits** | Linearizable, and only leased directories pay | A new field, and two more commits for the change that revokes |

**Why not hold the ack.** It was the plan, and was given up by reasoning, before it was built.

- The change is visible before its ack. Another client sees that `d` has been renamed, makes a new `d`, writes `d/f`, and has its own ack. The mount still looks for `f` in the old directory.
- A front-end may die while it holds the ack, so each path that answers a repeated request must wait too. So must S3, the trash and upkeep. The mark is checked in one place, by an inspector of every commit.
- A directory's mtime would lag, since creates cannot all wait. Python finds new modules by that.
- Every `rmdir` and `chmod` of a directory would take 10 ms, for clients that never use a mount too. The prototype's `rmdir` fell from 120 a second to 49.

**Busy directories.** A checkpoint's directory changes all the time, but its inode does not: it reports the clock as its mtime. It gets a second kind of lease, under which the mount moves the times on by itself.

**When to lease.** A revocation costs about as much as 64 requests. So a front-end marks a directory once it has been asked that often since the last change, and no pattern loses more than about half its time.
A revocation withholds leases for 0.25 s, and for twice as long each time that the same transaction meets the mark again. Only progress rests on those readings of the clock.

**Pauses.** A lease is checked against `CLOCK_BOOTTIME` at each use, so a frozen mount or a suspended machine loses it. A hypervisor can hide a pause from every clock of its guest.
A call that sends nothing then cannot learn of it, whatever the design. So replies to LOOKUP now tell the time. If that has leapt ahead by over 5 ms, all leases end, and the thread's path is checked.
That was tested by a proxy which stretches leases and moves the time, and not with a real pause.
