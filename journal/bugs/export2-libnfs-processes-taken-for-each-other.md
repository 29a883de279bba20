# EXPORT2: one libnfs process's calls passed for another's, and were acked but not done

Found by the review of 613619b0, with no fault. Two processes of one user, each pid 1 of its container, lost about 100 of 3,000 fsynced writes. Two others both made one lock directory.

**Cause.** A call's id is a hash of its address, machine name, user, xid and arguments. libnfs calls every machine `libnfs`, and starts its xids at `pid << 16` plus the uptime.
So one process counts into another's xids, and a call with equal arguments was answered from the other's receipt.

**Fix.** A MOUNT by libnfs gets a handle with a random tag, which passes to every handle that is reached from it. The id is computed as before, so all front-ends agree on it.
Tags are given once the feature `distinct-nfs-clients` is on, since an older front-end would refuse such a handle.

**Not chosen.** The credential's stamp is the uptime too, and equal for processes that start in one tick. The connection cannot be part of the id, since a retransmission comes on another.
Tags [lost data with Linux](edge8-tagged-handles.patch), which caches a file once for each handle. libnfs shares no cache between mounts.

**Price.** 8 bytes in each handle of libnfs. **Test.** `TestProcessesOfLibnfsAreNotTakenForEachOther` in `internal/nfs`.

**Left.** Mounts from before `shoal upgrade` have no tag. Nor has a program that gives libnfs another machine name, and then only processes that give the same one can be confused.

**Marked test of what is left.** `TestProcessesThatGiveLibnfsOneNameAreNotTakenForEachOther` in `internal/nfs`.
