# A change to a mapped file waits for its mappers

*2027-01-08. In force.* The protocol is in `fs/data_maplease.go`, and the mount's half in `mount/maplease`.

## The problem

The [conditional write-back](conditional-write-back.md) merges a page by the bytes that its mapping has changed. A store of the value that a stale page already shows changes none,
so it lost to another machine's earlier, acked write ([CLIENT5](../bugs/client5-neighbouring-bytes.md#mappings-on-native-mounts)).
To refuse every page that had changed elsewhere failed 20 of 20 jobs whose ranks fill their own rows of one `np.memmap`.

A merge is right if every store into the page was made before the other write was acked. The two are then concurrent, and either may win.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| One writing mount for each page, chosen at its fault | A READ does not say whether it is for a store. `np.memmap` opens for writing by default, so the readers of a corpus would take pages from each other |
| The commit waits until the mappers have dropped the page | A mount takes only 64 MiB of a file's pages before some must be committed, so two in `msync` could wait for each other. Faults would have to wait for the commit, with their pages locked against the drop |
| A mark in the inode, and every ack waits for a fixed time | No state for each mount. But a short wait gives EIO whenever a front-end is lost, and a long one is paid by every write |
| The list of mappers in the inode | An inode may have room for only a few |
| The reply to a mount's WRITE waits | Its drop can wait for a READ, which flushes, and so for that very reply |
| **Commit at once, and hold the ack until each lease is back** | Chosen |

A write can be read before its ack, while a page elsewhere still lacks it. A store of the old value at that moment counts as the earlier of the two.
With `write-behind`, the ack of a write is its `fsync` or `close`.

## Decisions

- **A lease is given back, and not confirmed.** So an idle mapper delays one change, and not all.
- **The cluster numbers the leases.** If the mount did, a late copy of its request could bring back one that had been taken away.
- **The recaller times the term by its own pauses.** A deadline in the record would pass while all front-ends were frozen.
- **A lease is renewed only while its pages keep coming.** Two mounts that each shorten a file with dirty pages wait for each other. That ends after one term, with EIO at worst.
- **A lease ends a busy file's term.** Such a write looks at the inode only before its commit. Without the fence, `AWriteIsReadUnderANewMapLeaseOrCountsIt` fails.
- **The counts ride in the device numbers of a file's attributes.** So a file that nobody maps costs no call, read or byte more. Before Linux 6.6, a `read` of a file that is open for writing too looks like a fault, and takes a lease.

## Trials

Four ranks on two mounts filled their own rows of one `np.memmap`, and every byte was checked. No round got EIO or a wrong byte: 80 with each rank's rows together, and 20 with them interleaved.
Nor did 16 in which one front-end or all three were frozen for 2.5 s, with the mounts acting as on an old kernel.

The price, in three runs of each build in turn, on four cores of a busy machine:

| | Before | With leases |
|---|---|---|
| That job with 1.3 MB, median seconds | 0.10, 0.09, 0.10 | 0.12, 0.14, 0.11 |
| With 133 MB | 1.52, 1.15, 1.31 | 1.63, 1.53, 1.71 |
| Open for writing, map, touch and close, ms | 5.9, 7.6, 6.1 | 7.0, 8.8, 7.4 |
| The first durable write to a file that another mount has mapped, ms | 3, 4, 9 | 398, 588, 892 |
| Each further one, while that mount keeps reading its page | 1.1, 1.1, 1.5 | 16, 17, 17 |

A mapper that is dead or cut off delays one change by 5 s.

With 24 ranks on a mount each, 45 rounds of 45 were right, and ten front-ends were killed during 23 of them. With each rank's rows together a round took 0.48 s, against 0.47 before.
Interleaved, the slower of two took 5.8 s, against 6.8. While the machine was overloaded, one took 30 s. More mounts were not tried.

## An independent check

Real mounts on Linux 6.18, over three front-ends. The faults were kills of one front-end and of all, freezes of one for 3 s and of all for 6 s, and a mount frozen for 2 s. No link was cut.

| Trial | Result |
|---|---|
| A store of the old value, after another mount's acked write or `msync` | 474 of 474 right, 307 of them in the run with faults |
| The same after an NFS WRITE, stable or committed, or with pages from a read-only mapping | 6 of 6 right |
| Two mappers with dirty pages both write, append, extend, lock, set times or truncate to one size | 40 of 40 right, within 1.4 s |
| SQLite with `mmap_size` on two mounts | 43 commits, 29 in the run with faults; no error |
| The mapper's mount is frozen, or killed | The write is acked after 5.2 s. The frozen mapper's `msync` gets EIO |
| Two mappers with dirty pages shorten the file at once, to different sizes | **Both wait 5.2 s, and one `msync` gets EIO**, though their stores do not overlap. It is [SHORT1](../bugs/short1-two-truncations-wait-for-each-other.md), which is open |
