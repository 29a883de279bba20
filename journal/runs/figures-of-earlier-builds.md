# Figures of earlier builds

*2027-01-11.* These tables were in [the manual](../../docs/performance.md) until it kept to the present build. Some of their figures are recorded nowhere else, so they are here as they stood.
Cells give the median of three runs, and the worst in brackets. The main job of 2c526d07, with 80 front-ends and with 4, is in [three builds](three-builds.md).

## One node alone

The build was c12548a0, on 32 virtual cores, with drives in memory. The front-end had 8 of them, over 4 enclosures. The enclosure and its servers had 16.

    scripts/scaling.sh --frontends 1 --cores 8 --enclosures '' --seconds 2
    taskset -c 16-31 go run ./test/flood -shoal bin/shoal -cores 0-15 -duration 1.5s

| | A front-end, NFS | A front-end, S3 | An enclosure |
|---|---|---|---|
| Shards, GB/s | 5.9 (5.6) | 7.0 (6.1) | 14.8 (14.8), or 23.4 (20.4) if cached |
| Samples of 150 KB, GB/s | 2.7 (2.7) | 2.5 (2.2) | 16.9 (13.9) if cached |
| Checkpoints, GB/s | 2.8 (1.4) | 2.1 (1.2) | 10.7 (10.6) |
| Metadata operations a second | 79,100 (74,700) | 44,600 (43,700) | |
| Files a second in one directory | 38,800 (37,400) | 23,500 (23,500) | |

With 431b67ff, an enclosure's cold reads made 16.2 GB/s (15.1) on 20 cores, and 15.3 (15.1) on 24, which leaves the load only 8.

## Large transfers through one mount

Three front-ends, their enclosures and the mount shared 32 virtual cores, with drives in memory. Each figure is MB/s, and the median of [three runs](../design/mount-transfers.md). Those without `write-behind` are of one run.

    sudo scripts/mount-speed.py bin/shoal --mib 1024

| | With `write-behind` | Without | A FUSE loopback in memory |
|---|---|---|---|
| One thread writes tensors of 32 MB | 1,207 | 244 | 1,248 |
| ...reads them | 2,023 | | 972 |
| ...reads a MiB at a time | 1,268 | | 1,603 |
| Eight threads write a file each | 1,845 | 1,004 | 5,910 |
| ...read them | 3,270 | | 4,392 |

Random windows of 2 KB in a mapping make the cluster send 3.3 times their bytes.

## Beside Ceph and SeaweedFS, on one disk

Servers and load shared 32 virtual cores and one virtual disk, which wrote durably at 1,600 to 3,300 MB/s. Shoal (ce74502e) had 3 front-ends over 4 enclosures.
The systems took turns. [The run](peers.md) has the settings, the commands and the causes of the misses. Only Ceph promises as much as Shoal:

| | At the ack of a PUT or an `fsync`, the data is | ...and its name is | Another mount sees it |
|---|---|---|---|
| Shoal | Synced, and outlives two drives | Synced, in three copies | At once |
| Ceph 16.2 | Synced, and outlives two drives | Synced, in three copies | At once |
| SeaweedFS 4.18, at its most durable | In three copies, none synced: its gateway and its mount ignore the rule `fsync` | Synced, in one PostgreSQL | Soon |
| SeaweedFS 4.18, by default | In one copy, not synced | In one LevelDB, not synced | Soon |

The aim is to be twice as fast as Ceph. **Bold** marks a miss of that, and *italics* a peer that beats Shoal. A checkpoint is 2 GiB from 128 writers, and each system saved nine.
Cells with brackets give the median of three runs, and the worst. Over S3, SeaweedFS's default has the better of two layouts in each row.

| Over S3 | Shoal | Ceph | Times as fast | SeaweedFS, durable | ...default | Shoal, NFS |
|---|---|---|---|---|---|---|
| Median stall, s | 1.31 | 2.62 | 2.0† | 3.19 | *1.30* | 1.21 |
| Worst stall, s | 1.39 | 3.61 | 2.6† | 3.85 | 1.74 | 1.29 |
| Read p99 meanwhile, ms | 27 (167) | 1,004 (1,597) | 38 | 483 (545) | 520 (524) | 15 (16) |
| Warm samples, MB/s | 2,744 (2,440) | 937 (860) | 2.9 | 1,740 (1,622) | 2,145 (2,052) | 2,010 (1,434) |
| Files of 4 KiB a second, in one directory | 19,600 (16,900) | 1,160 (783) | 17 | 5,440 (5,110) | 8,820 (8,430) | 21,000 (19,500) |
| Metadata operations a second, 5% of them writes | 38,500 (32,300) | 11,400 (6,830) | 3.4 | 8,660 (4,730) | 13,200 (12,900) | 58,500 (57,700) |

| Through three FUSE mounts | Shoal | Ceph | Times as fast | SeaweedFS, durable | ...default |
|---|---|---|---|---|---|
| Median stall, s | 2.46 | 3.45 | **1.4** | 3.46‡ | *1.76*‡ |
| Worst stall, s | 2.52 | 5.51 | **2.2**† | 4.29‡ | *1.98*‡ |
| Read p99 meanwhile, ms | 23 (24) | 684 (782) | 30 | 5,505 and 5,931‡ | 232 and 692‡ |
| Warm samples, MB/s | 949 (727) | 424 (251) | 2.2 | 514 (498) | 524 (509) |
| Files of 4 KiB a second, in one directory | 546 (502) | 369 (350) | **1.5** | *609* (525) | *957* (884) |
| Metadata operations a second, 5% of them writes | 17,300 (16,800) | 6,090 (4,100) | 2.8 | *43,000* (33,800) | *110,000* (106,000) |

† The host withheld much CPU in Ceph's first run. Without that run, these are **1.9** and 2.1 over S3, and **1.5** through the mounts. ‡ Two runs. The third ended with an error.

Shoal's mounts had `write-behind` and `trust-clock`. They create one file at a time in a directory, since the kernel locks it, and each create waits for two rounds of syncs.
They also ask the cluster about every `stat`, where SeaweedFS's answer from a cache. With `cache=1h`, Shoal's read samples at 6,658 MB/s (4,529).

Ceph's client in the kernel, which should be faster than its FUSE client, was not tried. [MooseFS](one-machine.md#io500-through-the-native-mount) was 5 to 50 times as fast as an older mount for one thread's small files.

## Full and uneven links

200 writers save 3 GiB through 8 front-ends, and restore it. Each of 24 enclosures has a link of 30 MB/s, and the roofline is their sum, less parity.
Of ragged links, three run at a quarter and five at 60%, and one of each moves every 3 s. Drives were in memory. Runs with the mark honoured had 16 quiet cores, and no [flat stripes](../../docs/operating.md#slow-hardware). The others shared 32 with other work.
A row has one run, or the median of three with the worst in brackets. [The journal](../design/columns.md#what-it-gains) has the command.

| Links | Switches honour [the mark](../../docs/deploying.md#priority-on-the-network) | Checkpoint, of the roofline | [Holes and padding](../../docs/operating.md#slow-hardware) | Restore | Samples' p99 while saving | While restoring |
|---|---|---|---|---|---|---|
| Steady | yes | 91% | 1% | 86% | 0.12 s | 0.04 s |
| Steady | no | 89% | 3% | 86% | 0.36 s | 0.20 s |
| Ragged | yes | 83% | 23% | 44% | 0.10 s | 0.05 s |
| Ragged | no | 77% (76%) | 31% | 63% (58%) | 0.44 s (0.44) | 0.34 s (0.37) |
| ...over S3 | no | 81% | 30% | 77% | 0.57 s | 0.28 s |
| ...through 25 mounts | no | 75% | 30% | 74% | 1.1 s | 0.52 s |
| ...with 32 front-ends | no | 80% | 30% | 70% | 1.7 s | 1.4 s |

If one link falls to a quarter only after a save on steady ones, the restore gets [about a quarter](../design/restores.md#what-each-part-gains).

On 32 cores, by `scripts/data-path.sh --rows 'mixed throttled frozen'`:

- One front-end with 12 of them saves 2.1 GB/s (1.9) while 5 GB/s of reads are offered. It is short of CPU, and those reads' p99 is 0.33 s (0.41).
- With one server throttled to 2.5 MB/s, a checkpoint of 2 GiB over 8 enclosures takes 0.76 s (0.87). With it frozen, that is 0.85 s (0.88).

## What a fault costs a checkpoint

80 front-ends and 24 enclosures ran on 32 cores, with drives in memory. The fault strikes as 2,000 writers save 4 GiB over NFS.
The build is older than the present judge, which waits 8 s longer before it avoids a slow enclosure, and these have not been measured again.
On a small cluster that [has raised the stall](../design/a-still-map.md#what-a-tester-found) beside a slow enclosure by 1 to 3 s.
[The journal](../design/slow-enclosures.md#figures) has a smaller cluster, other faults, S3 and the mount.

    go build -o bin/ ./cmd/shoal ./test/slowdown
    sudo bin/slowdown -frontends 80 -enclosures 24 -drive-mib 1024 -flags '--rounds 2 --size 4GiB --writers 2000 --small-files 8' \
        none enclosure-killed enclosure-stutters enclosure-throttled

| Fault | Stall, in each run |
|---|---|
| None | 3.36 s, 2.77 s |
| An enclosure is killed | 4.42 s |
| ...is stopped for 450 ms in every 500 | 6.70 s |
| ...has a link of 100 Mbit/s | 8.70 s |

## Lookups from disk

With next to nothing cached, 3 front-ends over 4 enclosures serve 12,658 lookups a second (12,297 in the worst of three runs). With the enclosures' page cache warm, they serve 30,578 (28,547).
That is `scripts/cold.sh DIR .`, on 32 virtual cores and one virtual disk.

## The cost of a byte, and scaling

The build was 431b67ff, on 16 virtual cores without AVX-512, with drives in memory. CPU is that of front-ends, servers and enclosures, with stripes of 22+2.
[The journal](../design/passes-over-a-payload.md) says where it goes.

    scripts/data-path.sh --rows "checkpoint s3 reads readers" --seconds 1 --gib 3 --cores 0-15 current=.

| | CPU-seconds for a GB | Front-ends | Servers | Enclosures |
|---|---|---|---|---|
| A checkpoint over NFS | 4.11 (4.25) | 1.76 | 0.65 | 1.70 |
| ...over S3 | 4.51 (4.68) | 2.18 | 0.67 | 1.65 |
| Shards | 1.97 (2.18) | 1.07 | 0.50 | 0.39 |
| Samples of 150 KB | 7.24 (7.30) | 3.65 | 2.01 | 1.58 |
| ...for 800 readers | 4.22 (4.66) | 2.64 | 0.82 | 0.76 |

Each node that is added below has one core, the load is NFS, and the build was a8caa72. The target is 85% of linear, and every row misses it.

    scripts/scaling.sh --seconds 2

| | From | To | Of linear |
|---|---|---|---|
| 1 to 8 front-ends: samples, MB/s | 622 | 2,761 | 55% |
| ...checkpoints, MB/s | 644 | 2,932 | 57% |
| ...files a second in one directory | 14,330 | 36,300 | 32% |
| ...metadata operations a second | 20,971 | 92,580 | 55% |
| 4 to 12 enclosures: synced overwrites of 4 KiB a second | 14,934 | 33,941 | 76% |

## Small calls through the native mount

A mount with no options, of 3 front-ends over 4 enclosures with drives in memory, all on five cores of a busy virtual machine. The caller is Python, and files lie four directories deep. This is one run.

    sudo scripts/mount-names.py bin/shoal --files 200 --rows small,samples [--packages SITE_PACKAGES]

| | A second | Requests for each |
|---|---|---|
| `stat`, by one thread | 1,145 | 2.0 |
| Read 4 KiB | 611 | 4.1 |
| Create 4 KiB, in a new tree | 353 | 4.2 |
| `unlink` | 535 | 2.0 |
| Samples of 150 KB, by eight threads | 1,814 | 4.1 |

One thread removes one file at a time. So delete an old checkpoint by [moving it into `.trash`](../../docs/projects.md#removing-a-tree), and not file by file.

These are the requests of `import torch`, with that package and sympy on the mount. They were counted on four busy cores, where more leases run out.

| From | First | Second |
|---|---|---|
| Live files, with leases | 17,400 | 15,300 |
| A snapshot, by its path through the project, with leases | 5,000 | 640 |
| [A mount of that snapshot](../../docs/snapshots.md#the-fast-way-to-read-a-corpus), with no options | 4,100 | 4 |

At 80 front-ends over 24 enclosures on those 32 cores, 2,000 writers made 9,200, 12,100 and 12,800 files a second in one directory with the calls of a mount that has leases. With stock NFS calls, which need no lookup first, they made 14,800 to 16,900.

    shoal bench creates --as-mount --kinds rank --spreads one --writers 2000 --file-size 4KiB --duration 2s
