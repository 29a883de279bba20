# What the fixes since 7fcd523 cost

2027-01-07. The two builds ran alternately, three times each, on an otherwise idle virtual machine of 32 cores, with the drives in memory. Each workload had a new cluster:

    shoal up --dir /dev/shm/c --frontends 8 --enclosures 6 --base-port 0 -- shoal bench WORKLOAD

Every run is given, in order. All are over NFS.

| Workload | Figure | 7fcd523 | 69924c0 | Medians |
|---|---|---|---|---|
| `train --size 4GiB` | Median stall, s | 2.56, 1.02, 1.03 | 1.13, 1.07, 1.15 | 10% longer |
| `creates --kinds rank,rename --spreads one` | Creates a second in one directory | 46,400, 45,500, 51,400 | 43,600, 44,600, 41,400 | 6% fewer |
| | Files written and renamed a second | 14,000, 17,200, 15,600 | 13,700, 15,500, 13,700 | 12% fewer |
| `overwrite` | Writes of 4 KiB a second, into a large file each | 12,600, 12,700, 13,100 | 10,200, 10,500, 10,600 | 17% fewer |
| | The same by 64 writers of one file | 5,780, 5,980, 5,860 | 2,010, 2,090, 1,990 | **66% fewer** |
| | Their p99, ms | 25, 23, 26 | 360, 356, 373 | **14 times as long** |

The host kept the first run of 7fcd523 waiting for cores about ten times as long as the others, which probably explains its stall. The ranges of the stall and of the renames overlap.

The writers of one file now all change its inode, so that [no two writes share a ctime](../bugs/client1-one-ctime-for-two-writes.md), and each write leaves [a receipt](../bugs/known8-resent-write.md).
Those are the likely causes of the last three rows, but the fixes were not timed one by one.

The same comparison with a2f5a74, and a checkpoint of 1 GiB, gave stalls of 0.74, 0.30 and 0.36 s against three of 0.35 s. It had 1% more creates, 14% fewer writes into separate files, and 64% fewer into one.

S3, the native mount, real disks and 80 front-ends were not timed here. Each bug's own file has what is known of its price.
