# Beside Ceph and SeaweedFS

The aim was twice the best peer that promises as much, in every row, or the disk's own limit. That peer is Ceph.

- **Over S3** the aim is met for reads, samples, files and metadata. The stall is on the line: Ceph's was 2.34, 2.02 and 1.98 times as long in the three turns.
- **Through the mounts** it is met for reads, samples and metadata. It is missed for the stall (1.4 times), the worst round (1.5 in the two quiet turns) and files in one directory (1.5).
- **SeaweedFS syncs no data,** however it is set. With one copy it equals Shoal's stall over S3. Its mounts beat Shoal's at files and metadata, and with one copy at the stall too.

[These tables](figures-of-earlier-builds.md#beside-ceph-and-seaweedfs-on-one-disk) have the medians. The build was ce74502e.

## The systems

All ran on loopback, with the load, on 32 virtual cores (AMD EPYC, Linux 6.18) and one virtual disk with ext4. Each had a new cluster for each turn, and the machine to itself.

| | Settings |
|---|---|
| Shoal | `shoal up` with its defaults: 3 front-ends, 4 enclosures of 3 drives, and stripes of 6+2. The mounts had `--write-behind --trust-clock`. The second is a default only on bare metal |
| Ceph 16.2.15, from Debian 12 | 6 BlueStore OSDs on sparse files, tuned for flash, with 4 GiB of memory each. Data at 4+2, and indexes and metadata in three copies. One MDS and two gateways. Ceph's own authentication and its debug logs were off. `ceph-fuse` had a cache of 512 MiB, half of which could be dirty |
| SeaweedFS 4.18, from conda-forge, by default | One master, 4 volume servers, one copy, and one filer on LevelDB. The mounts had their defaults |
| ...at its most durable | Three copies, the rule `fs.configure -fsync` for every path that was used, and three filers on one PostgreSQL 18.6 with synchronous commits. Each filer had a gateway inside it. All mounts used one filer |

SeaweedFS's gateway can run inside the filer or apart. By default the first has the better mix and the second makes more files, so both ran, and the manual takes the better of each row.
With PostgreSQL, a trial found the gateway inside to be faster at all small requests.

## What an ack means

One client wrote 200 files of 4 KiB, one after another, while `strace` watched the servers. It counts calls, and does not show their order. No peer's power was cut.

| Calls of `fsync` and `fdatasync` | Over S3 | Through a mount, with an `fsync` of each file |
|---|---|---|
| Shoal's drives | 2,582 | 3,456 |
| Ceph's OSDs | 8,182 | 7,781 |
| SeaweedFS by default: volumes' data; LevelDB | 0; 0 | 0; 0 |
| ...at its most durable: volumes' data; PostgreSQL's log | 0; 206 | 0; 205 |

The rule `fsync` was in force: 20 uploads straight to the filer's own HTTP port made 20 syncs of a volume. That is one for each upload, and not one for each copy.

SeaweedFS's own record agrees. Its maintainer [says](https://github.com/seaweedfs/seaweedfs/issues/11424) that an ack waits for every copy, but that without `fsync` all may be in page caches.
Later changes pass the rule [through the gateway](https://github.com/seaweedfs/seaweedfs/pull/10906) and [on to the other copies](https://github.com/seaweedfs/seaweedfs/pull/10805).
So a newer release may promise as much for its data. None was at hand. Syncs would hardly make it faster than the durable column here, which Shoal's S3 beats 2.4 times at the stall, 3.6 at files and 4.4 at metadata, but only 1.6 at samples.

Ceph [acks a write](https://www.ibm.com/docs/en/storage-ceph/7?topic=components-replication) when all of its OSDs have completed it, and [keeps its clients' caches coherent](https://docs.ceph.com/en/reef/cephfs/posix/).
SeaweedFS's mounts keep metadata for 60 s, by their `-help`, and hear of each other's changes afterwards.

## The load

One `shoal bench` loaded every system, and checked every answer. Each command got `--protocol s3`, `--protocol nfs`, or `--protocol posix` with three mounts. The disk was synced before each.

    shoal bench read --corpus samples --files 4000 --shards 4 --patterns samples --duration 3s
    shoal bench metadata --corpus tree --files 10000 --workers 256 --duration 3s --baseline
    shoal bench creates --writers 2000 --kinds rank --spreads one --file-size 4KiB --duration 2s --keep    # 192 writers through mounts
    shoal bench train --corpus samples --files 4000 --shards 4 --size 2GiB --writers 128 --rounds 3 --interval 3s
    fio --name=disk --rw=write --bs=1M --size=384M --numjobs=8 --direct=1 --end_fsync=1 --group_reporting

[The earlier comparison](one-machine.md) had empty files, twice the checkpoint and another disk, so its figures do not compare with these.

## Every run

Each cell has the three turns in order. No request was sent again in any run that finished.

| S3 and NFS | Stalls of three rounds, s | Read p99, ms | Samples, MB/s | Files/s | Mix, ops/s | Lookups alone |
|---|---|---|---|---|---|---|
| Shoal, S3 | 1.39 1.37 1.28; 1.23 1.32 1.31; 1.25 1.32 1.19 | 167; 25; 27 | 2,440; 2,758; 2,744 | 16,860; 21,274; 19,615 | 32,313; 38,468; 39,008 | 63,288; 63,049; 65,604 |
| Shoal, NFS | 1.22 1.22 1.29; 1.22 1.21 1.16; 1.07 1.19 1.16 | 15; 14; 16 | 1,434; 2,010; 2,021 | 19,518; 21,205; 21,025 | 57,699; 58,523; 68,134 | 77,819; 87,532; 91,406 |
| Ceph | 3.61 3.20 2.62; 2.77 2.65 2.49; 2.47 2.48 2.42 | 1,597; 1,004; 987 | 937; 860; 1,042 | 783; 1,160; 1,355 | 6,826; 11,442; 12,220 | 11,708; 18,156; 18,436 |
| SeaweedFS, durable | 3.65 3.85 3.66; 3.50 2.90 2.81; 3.19 2.65 2.76 | 483; 545; 426 | 1,740; 1,622; 1,955 | 5,710; 5,107; 5,435 | 8,661; 9,881; 4,734 | 33,931; 35,953; 38,652 |
| ...default, gateway inside | 1.61 1.04 1.03; 1.74 1.46 1.35; 1.61 1.01 1.10 | 582; 465; 672 | 2,170; 2,145; 2,052 | 4,398; 3,638; 4,291 | 13,218; 12,865; 13,702 | 45,511; 43,183; 45,386 |
| ...default, three gateways | 2.07 1.26 1.38; 1.78 1.17 1.30; 1.74 1.19 1.14 | 520; 524; 475 | 1,676; 2,074; 2,158 | 8,821; 8,428; 9,828 | 9,535; 12,521; 12,947 | 38,919; 41,024; 43,962 |

| Mounts | Stalls of three rounds, s | Read p99, ms | Samples, MB/s | Files/s | Mix, ops/s | Lookups alone |
|---|---|---|---|---|---|---|
| Shoal | 2.52 2.46 2.51; 2.32 2.51 2.38; 2.46 2.31 2.40 | 24; 22; 23 | 727; 954; 949 | 502; 597; 546 | 17,334; 19,518; 16,782 | 23,534; 25,283; 22,686 |
| ...with `cache=1h` | | | 4,529; 6,981; 6,658 | | | 2.7; 3.3; 3.1 million |
| Ceph | 5.51 5.36 3.58; 3.05 3.45 2.82; 2.85 3.77 2.96 | 684; 233; 782 | 251; 449; 424 | 350; 369; 385 | 4,103; 6,089; 6,787 | 6,370; 8,863; 10,143 |
| SeaweedFS, durable | 2.68 4.29 4.21; failed; 2.86 3.50 3.42 | 5,931; none; 5,505 | 553; 498; 514 | 640; 525; 609 | 43,569; 33,819; 42,986 | 1.3; 1.0; 1.3 million |
| ...default | 1.98 1.55 1.62; 1.75 1.76 1.87; failed | 232; 692; none | 573; 524; 509 | 957; 884; 970 | 117,527; 106,484; 110,176 | 2.2; 1.9; 2.1 million |

| | First turn | Second | Third |
|---|---|---|---|
| `fio` just before Shoal, MB/s | 3,264; 2,944; 2,801 | 1,611; 2,146; 1,884 | 1,684; 1,993; 1,914 |
| ...the range of nine more, before SeaweedFS | 2,202 to 3,317 | 1,774 to 2,461 | 1,667 to 2,200 |
| Shoal's median checkpoint over S3, with parity, MB/s | 2,090 | 2,190 | 2,290 |
| CPU-seconds that the host withheld: Shoal; Ceph; SeaweedFS's three | 60; **376**; 29, 5, 43 | 33; 48; 88, 47, 24 | 37; 29; 14, 21, 3 |

**SeaweedFS's failures.** In one run, a mount could not create a file in a directory that another mount had just made. In the other, a read of a saved file got EIO.
Both were run again through a single mount, and both then got EIO on a read. The cause of those was not found, and may lie in crowding everything onto one machine.

**SeaweedFS's mix over S3** is a third of its lookups or less. In a small trial its gateways logged waits for the locks of popular keys, and the last requests came seconds late, which lowers the rate.

## Why Shoal misses

The profiles are from smaller runs on four cores of a busy machine, so trust their shares and not their times.

**Files and checkpoints through the mount wait for the kernel's lock on the directory.** Of the load's threads that were in a system call, 97% were waiting for it (`lookup_open` in `wchan`) during the storm of files,
and 93% during a checkpoint. The holder makes a lookup, and a create that takes two rounds of syncs. 546 files a second is 5.5 ms for each in each mount.
A checkpoint has 171 files for each mount, which is 0.9 s at that rate, and more while shards are being synced. Leaving out the ranks' small files took the stall from 4.6, 3.8 and 3.1 s to 2.0, 2.2 and 1.8.
NFS calls, which take no such lock, saved it with them in 1.1 to 1.3 s. The peers' mounts have the same lock, and SeaweedFS's default is faster under it since it syncs nothing.
More mounts divide the queue. Ending it would take a create that returns before the cluster has the name, so that `open` could no longer promise that others see it.

**Metadata through the mount.** Every `stat` of Shoal's is current, so it crosses FUSE and the cluster. SeaweedFS's make over a million a second, which only a cache in the kernel can. So do Shoal's with `cache=1h`.

**The stall over S3 is not shown to be the disk's limit.** Shoal wrote faster than `fio` in two turns. But in the first it had 71% of `fio`'s rate, and its stall did not fall when the disk was faster.
The nodes' CPU was 6.3 to 7.2 s for a GB, which would fill the 32 cores for a third of the stall. In a new front-end, 26% of it went to clearing fresh pages, and 18% to MD5.
NFS needs no MD5, and was 8% faster. What else the stall waits for was not found.

## Not measured

Ceph's client in the kernel, a current release of Ceph, Ceph over NFS, faults, cold reads, and real flash or networks. Each measure lasted seconds.
