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

That was not enough. With syncs of 60 ms, a revocation made a move into `.trash` too old, and the leases were back before each of Linux's tries: all 12 failed. So such a refusal now withholds them for 30 s.
It was found by running tests of `fs` and of projects, for 150 s, with every directory marked again at each change. The few other failures there were of counts and timing.

**Pauses.** A lease is checked against `CLOCK_BOOTTIME` at each use, so a frozen mount or a suspended machine loses it. A hypervisor can hide a pause from every clock of its guest.
A call that sends nothing then cannot learn of it, which is [PAUSE1](../bugs/pause1-lease-outlasts-a-hidden-pause.md). At first, replies to LOOKUP told the time, and a leap of it ended all leases.
That left every call that ends at a directory wrong. So a virtual machine now takes leases only with `trust-clock`, and the figures below need that there.

## What it gave

`scripts/mount-names.py` on 32 quiet cores, in turn with b52cb85. The new build also had [the changes for small files](small-files-on-the-mount.md), which do not touch `stat`, `mkdir` or `rmdir`, and others' work on the cluster.

| A second (requests for each) | b52cb85 | Now | Medians |
|---|---|---|---|
| `stat` | 202, 209, 203 (7) | 492, 572, 536 (2.2) | 2.6 times |
| Read 4 KiB | 124, 114, 116 (11) | 202, 219, 233 (4.3) | 1.9 |
| Create 4 KiB | 78, 103, 98 (11) | 140, 161, 151 (4.7) | 1.5 |
| `unlink` | 110, 120, 116 (9) | 216, 220, 224 (2.5) | 1.9 |
| Samples, first epoch | 473, 538, 533 (11.9) | 1,076, 1,033, 1,032 (4.65) | 1.94 |
| Samples, second | 506, 549, 524 (11.9) | 1,097, 1,039, 1,039 (4.3) | 1.98 |
| `mkdir`, of only 30 | 211, 234, 153 (4) | 184, 179, 172 (4) | 0.85 |
| `rmdir` | 116, 126, 114 (6) | 123, 118, 121 (5) | 1.0 |
| 80 `stat`s of a directory, and its `rmdir`: the worst case | 7, 9, 8 (166) | 7, 7, 7 (150) | 0.9 |

Leases alone took a read to 6.2 requests, a sample to 6.4 and a create to 5.6. `import torch` fell from 53,500 requests to 18,400, and 14,600 the second time.
On four busy cores, and not in turn, that was from 41 and 43 s to 23 and 20 s.

**The roofline** for a `stat` is now the kernel's 11 requests and the cluster's 2. By the two rows for `stat`, a call to the cluster costs 0.6 ms on that machine, so the two that are left take two thirds of the time.

**What did not help.** Starting each request's timer only when it is needed: 467 and 442 `stat`s a second, against 457 and 516.

**Where it fails.** A lease is of no use if its reply takes over 20 ms, as in overload or under emulation. A walk then costs about what it did. A longer term would trade that against the wait of a revocation.
