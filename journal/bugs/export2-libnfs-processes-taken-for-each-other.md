# EXPORT2: one libnfs process's calls passed for another's, and were acked but not done

Found by the review of 613619b0, with no fault. Two processes of one user, each pid 1 of its container, lost about 100 of 3,000 fsynced writes. Two others both made one lock directory.

**Cause.** A call's id is a hash of its address, machine name, user, xid and arguments. libnfs calls every machine `libnfs`, and starts its xids at `pid << 16` plus the uptime.
So one process counts into another's xids, and a call with equal arguments was answered from the other's receipt.

**Fix.** A MOUNT by libnfs gets a handle with a random tag, which passes to every handle that is reached from it. The id is computed as before, so all front-ends agree on it.
Tags are given once the feature `distinct-nfs-clients` is on, since an older front-end would refuse such a handle.

**Not chosen.** The credential's stamp is the uptime too, and equal for processes that start in one tick. The connection cannot be part of the id, since a retransmission comes on another.
Tags [lost data with Linux](edge8-tagged-handles.patch), which caches a file once for each handle. libnfs shares no cache between mounts.

**Price.** 8 bytes in each handle of libnfs. **Test.** `TestProcessesOfLibnfsAreNotTakenForEachOther` in `internal/nfs`.

## A machine name of the program's own

That fix knew libnfs only by the name `libnfs`, which `nfs_set_auth` can change.

| Option | Outcome |
|---|---|
| Tag every client but Linux and Shoal's own, as the review of 25d8cf4e proposed | Not built. Linux is known by a stamp of 0, which kernels before 5.1 do not send. They would get tags, and with them [lose appends](edge8-one-name-behind-a-balancer.md) |
| Look for an xid that is close to the stamp, since libnfs makes both from the uptime | Not built. It is a guess, and fails if the program sets its credential late |
| Look at the NULL call before MOUNT | Kept. Through a logging relay, libnfs 4.0.0 sent it with AUTH_SYS, and Linux 6.1 with AUTH_NONE |

So a connection that began with a NULL call under AUTH_SYS gets a tag too, unless its stamp is Linux's or Shoal's. libnfs with the name `worker` then got a handle of 36 bytes, and Linux one of 28.
No kernel before 5.1 was tried. Two mounts by busybox on Linux 6.1 got 28 bytes too, and shared their cache.

**A wrong step.** The first version looked where calls get their tickets. It passed its test and did nothing for the real libnfs, whose NULL call is a stranger's, and gets none.

**Tests.** `TestProcessesThatGiveLibnfsOneNameAreNotTakenForEachOther` and `TestAnOldLinuxGetsOneHandleForAllItsMounts`.

A mount keeps the handles that it was given, so one that was made before the upgrade gets its tag only when it mounts again.
