# Capacity is what can be written

2027-01-05. Adopted.

Capacity counts only drives that are up, only the room that their hosts really have, and only room from which stripes can be made.
Apart from that arithmetic, a drive that has refused a write in the last 15 s makes the cluster degraded.

**Commits.** The winner is in 6c8090a, and the code from before it is at 0f42d24. The other options are not in the history.

## The problem

Status said HEALTHY while writes were refused, in two ways. The drives of a silent enclosure counted as free space. And drives are
sparse files, so `--drive-size 14TiB` was believed on a file system of any size.

## The options

1. **Refuse a drive that is larger than its file system, or allocate it whole.** `shoal up` could then not run on a laptop, and a check
   at the start says nothing of what other programs take later.
2. **Call a cluster degraded whenever a host is full.** A drive never gives space back, so after one filling the cluster would stay
   degraded however much was deleted, although writes work again.
3. **Measure.** Each probe of a drive reports which file system it is on, how much room that has left, and how much the drive's files have taken.
   Space that a drive has taken, and that no segment holds, can be written again. The file system's remaining room is divided among the drives on it, even if they belong to different enclosures.

We took the third. With eight drives of 14 TiB on a tmpfs that had 256 MiB left, status gave a capacity of 191 MiB, and 183 MiB were
stored before the first refusals (`go test ./test/faults/space -run LargerThanTheirHost -v`).

## Where the arithmetic is wrong

The host may have allocated only part of a zone that was freed. Metadata and the buffer draw on the same room as data. And a user's quota on the host does not show
in `statfs`. Each makes the estimate too high. That is why drives also report their refusals: the verdict then does not rest on the estimate.
