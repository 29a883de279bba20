# GAFF2: a killed program's mapped pages overwrote the job's rerun

**How it showed.** On Linux 6.1 a program mapped a file and closed it. Its mount was cut off, and it dirtied 200 pages and was killed. Another machine rewrote the file 5 s later.
When the network returned, up to 149 acked pages were overwritten. Found by the tester of the fix for [BOOM1](boom1-unmount-loses-mapped-pages.md), which had widened it.

**Cause.** [The fix of APP3](app3-mapped-pages-of-a-killed-program.md) took it that a program cannot end before its pages have come. On those kernels it does. The pages that the kernel still held were then taken for those of its heirs.
And those that waited for room in the mount had no date for a program that had gone between two looks.

**Fix.** An opener that has ended has left when it was last seen. On those kernels it, and a descendant that was killed, count among the sharers of every page that comes,
until the kernel has twice in a row been seen to have no backlog (`internal/mount/mappers.go`).

**Tests.** `test/mount`: `PagesThatOutlastTheirProgramOverwriteNothingNewerOnOldLinux`, in which a child stands in for the old kernel's queue.
The tester's cases were run again on Linux 6.1: a kill, a kill after `munmap`, and a plain exit, some with an unmount. None of eight runs lost a page, nor did four with a killed child.

**Two regressions (VANG1, VANG2).** The tester of this fix found that the loss of one front-end then gave living programs EIO. One was a daemon that first touched its mapping long after its parent had ended.
The others took turns at a page, and ran short helpers. A program that had ended took each page back to when it was last seen, and so to before a change that the page's true writer had read.
Now it takes a page back only as far as the kernel can have held it: with no backlog, not at all (`earliestDate`).
`test/mount`: `ADaemonKeepsWhatItStoresAfterAnOutageOnOldLinux`, and `internal/mount`: `AnEndedDescendantDatesOnlyPagesThatMayHaveWaited`. The cases of all three bugs then passed on Linux 6.1.

**Cost.** On those kernels a living program can get the EIO of APP3, if the opener or a descendant has ended in or just before an outage, and another machine has changed the file.
The change must be from about when the page reached the mount, or later, unless the mount has had 32 transfers under way. It can then be from up to a second before that backlog began.
A backlog takes up to a second to be noticed, so a page that has waited for less can go over a change made in that time.

**A child that was never seen.** A child that has only the mapping may be born and killed between two looks, which come twice a second and with each page of its file. If its pages wait in the kernel behind other files', the mount never hears of it.
On Linux 6.1 all its 200 pages then went over the rerun's, in two runs of two.
We tried dating every page that an outage has held by the start of that outage, which closes the case. But a lone, living program that had just made its file then lost its page in a cut of 3 s, and `msync` failed. That is far more common, so it was taken out.
`ThePagesOfAChildThatWasNeverSeenOverwriteNothingNewerOnOldLinux` shows it.

**A write just after the kill (GUNWALE2).** Found by the tester of the fix for VANG1 and VANG2, on Linux 6.1. A program dirtied 20 or 100 mapped pages, its mount was cut off, and it was killed.
Soon after it had been reaped, another mount wrote 8 pages and synced them. When the network returned, the dead program's pages went over them. That fix widened the window, to about 0.2 s:

| From the reaping to the write | Runs that lost acked pages, before that fix | With it |
|---|---|---|
| 0 | 4 of 6 | 6 of 6 |
| 0.15 s | 1 of 8 | 4 of 8 |
| 0.3 s | 0 of 16 | 0 of 16 |

These are few runs, under emulation. With no gap, both builds also lost pages with no cut at all, in one run each, since that kernel's exit does not wait for write-backs.
The likely cause, from reading the code: `earliestDate` dates a page at its arrival plus `ClockError` (100 ms), where it used to be dated when the program was last seen.
No fix was tried. The fix for VANG1 and VANG2 was kept, since VANG2 needs only the loss of one front-end.
`APageThatComesJustAfterItsProgramEndedOverwritesNothingNewerOnOldLinux` shows it. A child stands in for the old kernel there too.

**Second fix.** With [conditional write-back](../design/conditional-write-back.md), a late page meets the rerun's bytes and is refused. Both tests pass. Descendants were no longer followed, and `earliestDate` was deleted.

**A regression.** A rerun that writes what the page held before leaves no difference to find. The usual case is a file of zeros that is truncated and extended again.
The second fix dated pages only when every opener had left. So the page of a killed child or neighbour of a living opener went over such a rerun, which b52cb85 had prevented.

**Third fix.** The lists of descendants, the sharers and `earliestDate` are back as they were, beside the condition. A page must now pass both. A killed program's `close` again disowns the file's mapped pages.
The price is [APP3](app3-mapped-pages-of-a-killed-program.md)'s EIO, and the reads of `/proc`, which were not measured. An error is better than a silent loss.
`test/mount`: `AKilledChildsPageDoesNotGoOverBytesThatWereWrittenAgain` and `AKilledChildsPageDoesNotGoIntoTheHoleThatARerunLeaves`. This fix was not tried on a real Linux 6.1.

**What that left.** Before Linux 6.16, the child that was never seen and the write just after the kill, if the rerun writes the old bytes.
A condition on versions in place of bytes would end it, but would refuse what should be merged: see the design.

**A fourth fix, which was not kept.** [The patch](gaff2-unseen-child.patch) takes every page on those kernels to be of a child that has just been killed, but dates it no earlier than the outage. That spares the lone program above, and the marked test passes.
Four living ranks on two mounts then filled one `np.memmap`, while front-ends were frozen for 2.5 s:

| Rounds with EIO, of six | As it is | With the patch |
|---|---|---|
| One front-end of three | 0 | 0 |
| All three | 0 | 4 |

A front-end that wakes refuses whatever is dated before its stop, and the other ranks have changed the file. Ranks that never call `msync` would lose those pages with no error, which is worse than the bug.

**Fifth fix.** [Map leases](../design/map-leases.md) tell what the fourth had to guess: whether anybody has been acked without waiting for this mount.

- A mount stores or refuses its pages before it returns a lease. So a rerun's truncation is acked only after they have met the short file, and they cannot land in the hole that follows.
  That holds on every kernel, and for living programs too: `AStoreFromBeforeATruncationDoesNotLandInTheHoleThatFollows`.
- On those kernels a page whose lease has been lost is dated as the fourth fix dated all: `AnUnseenChildsPageDoesNotGoOverBytesThatWereWrittenAgainOnOldLinux`.
  A pause of all front-ends takes no lease away. The price falls on a mount that is silent for 5 s while another machine changes the file: its living programs can get EIO.
  Each block of pages also takes one more round trip there.

**What that left.** A page that comes while the lease is held lands before the rerun's ack, but perhaps after its commit. If the rerun has written the old bytes, the page goes over them.
A page that the kernel holds behind those of other files can come later still, since only a `close` waits for it, and that would deadlock with an `msync` that is recalling.

| Ideas | Why not |
|---|---|
| A condition on versions | A rerun that stores the old values sends the same WRITE as a neighbour that has left them alone. In one run the late page must go, and in the other it must stay |
| Recall before each change too | Two mounts that write back pages would each wait for the other's to be stored |
| Recall at each `open` for writing, or at each new lease | It would be in time for any rerun. But `np.memmap` opens for writing by default. Each reader of a shard would wait up to a second, and empty every other reader's cache |

## On every kernel

**A wrong belief.** The marked test had a living parent's store stand in for a killed child's, and we took the rest of this bug to need an old kernel. A test with a real kill lost the rerun's bytes on Linux 7.3 too, with no fault at all.
The child had only the mapping, and its parent lived. It did wait until the mount had taken its page. But that page then lay in write-behind for half a second, undated, and the rerun got ahead of it.

**Sixth fix.** It has two parts.

- From Linux 6.16, a write-back that comes while a sharer is dying of a signal is answered only when the file's pages are stored (`flushUntilOutage`). The program cannot end before that, so no rerun can begin. An outage ends the wait, and has the pages dated as before.
- On every kernel, mapped pages wait for others to join them only while some are on their way (`sendPagesIfIdle`).

Runs of eight in which the rerun lost its bytes. The old kernels were real, and ran under emulation:

| From the reaping to the rerun | Linux 7.3 | 6.12 | 6.1 |
|---|---|---|---|
| At once, before this fix | 8 | 8 | 8 |
| At once, with it | 0 | 1 | 3 |
| 0.2 s, before | 8 | 8 | 8 |
| 0.2 s, with it | 0 | 0 | 0 |

The old kernels have only the second part, so those columns show what it gains alone. The test of the first is `AKilledProgramsSlowPageDoesNotGoOverBytesThatWereWrittenAgain`.

**Cost.** Two mounts each filled 34 MB of one `np.memmap`, and mapped it again while it was dirty, which has the kernel send one page at a time. That took 2.8, 2.6 and 2.8 s, against 2.5, 1.9 and 1.9.
Each page now costs a fresh look at the sharers, and the blocks are smaller. With only a `flush` it took 0.48, 0.46 and 0.70 s, against 0.70, 0.64 and 0.44.

**A third part, which was taken out.** A page that had come earlier was dated, if a sharer ended of a kill before it was stored. That was meant for a kill just after a `munmap`.
Eight mounts then filled interleaved rows of one `np.memmap`, while each rank kept starting and killing helpers that had nothing to do with the file. Two rounds of eight got EIO, against none of eight before, and none of 16 without that part.
Ranks that never call `msync` would lose those pages with no error. To tell which descendants map the file needs `/proc/PID/maps` or `stat`, and both can wait for the very page that asks.

**Still open.** A page that is already on its way at the kill, on any kernel, and one that is sent at the kill, before Linux 6.16. The rerun must overtake it, and the program must have closed the file, since a `close` waits.
By reading, so is any page of a program whose opener has ended, since the mount no longer lists that one's descendants.
`APageThatWasSentBeforeAKillDoesNotGoOverBytesThatWereWrittenAgain` and `AKilledProgramsSlowPageDoesNotGoOverBytesThatWereWrittenAgainOnOldLinux` are expected to fail. In both a child is really killed.

| Last ideas | Why not |
|---|---|
| Answer every write-back only when it is stored | It would end the case of Linux 6.16 and later. But the kernel drops pages one at a time, at each `mmap` for one, and each dirty one would then take a commit. Not built |
| Recall before the first `write` through each descriptor | It would protect a rerun that uses `write` on a native mount, but none that maps the file or uses NFS. Not built |

## A check of the sixth fix

A language model that had not written it checked its tests, and tried it on real processes.

**The two marked tests are accepted.** They assert what the old one did, after a real kill, and each showed the bug in five runs of five. The old one refused a living parent's store, which may rightly win.
Neither has the page still in the kernel when the rerun writes, as the old one had. That case, and the opener that has ended, have no test.
`AKilledProgramsSlowPageDoesNotGoOverBytesThatWereWrittenAgain` passed 40 runs of 40 on a loaded machine, and failed five of five on the build before.

**No hang was found.** Mappers were killed while one or all front-ends were frozen or killed, while all stuttered, and while the enclosures were frozen. On a default mount each ended within 1.6 s of the kill if front-ends were frozen or dead,
4.2 s if the enclosures were frozen, and 5.6 s under the stutter. Before the fix it was 0.7 s. With 8 MiB of memory, pages that did not fit were dropped or kept their program waiting, as the manual says.
A `umount` during a freeze waited for its end, on both builds, and lost nothing.

**[APP3](app3-mapped-pages-of-a-killed-program.md) needs no other machine.** A parent stored and called `msync` every 10 ms. Its child had stored too, and was killed 50 ms into a freeze of all front-ends, which lasted 3 s.
In 4 jobs of 24 the child's page and the parent's later stores were dropped, and `msync` gave EIO. Before the fix it was 5 of 24. The mount probably takes the parent's own write for a newer change. This has no test.
