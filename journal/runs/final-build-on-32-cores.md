# The final build on 32 cores, beside 25d8cf4e and Ceph

*2027-01-11.*

**The questions.** Has any workload of `shoal bench` lost to 25d8cf4e? How does the main job compare with Ceph's?

**The answers.** Mounts save 2.7 times as fast as 25d8cf4e's, and make four times the files. S3 and NFS gain up to a seventh in the stall, but the host disturbed 25d8cf4e more, and in its one quiet turn NFS was level.
With 80 front-ends, most small requests gain a tenth to a half. The worst loss that was found, of 16 clients that replace one name, [is mended](../design/hot-pages-lose-bets.md) over S3.
The main job's stall is a third of Ceph's over S3, a quarter through mounts, and a seventh over NFS. Ceph won one row, in which Shoal met a slowed disk.

## The losses that are left

| | Loss | What stands in the way |
|---|---|---|
| Samples' p99 in a save, through mounts | 2.0 s to 2.4 | The ranges overlap, but [22d36c21](in-turn-on-32-cores.md) had lost as much. The same bytes now pass the same full cores in two fifths of the time. That this is the cause was not shown |
| ...over NFS | 1.06 s to 1.15 | The ranges overlap. Most of this figure is [the benchmark's own queue](samples-and-restores-traced.md) |
| Renames onto one name, with 3 front-ends | 9% | Without lookups from one copy, or without pipelining, [they were level](../design/hot-pages-lose-bets.md#the-options). Both gain more elsewhere |
| Files and deletes over NFS, with 3 front-ends | 8% and 6% | A file takes 8% more CPU, and as many messages. Not traced. Among four enclosures, an idle front-end's lookup needs three messages either way |
| Files over S3, with 3 front-ends | 4%, and 11% in the earlier storm | Not traced |
| One client reads 1 GiB, over NFS or a mount | 7% | Not traced. Over NFS it was level in the first series |
| One thread reads through a mount, a MiB or 4 KiB at a time | 10% and 15% | The ranges overlap. The second has only 2 MiB, and [had lost 24%](../design/cost-of-a-request.md) |
| The slowest of the PUTs onto one key, with 80 front-ends | 0.12 s to 0.17 | Not traced. With 3 it fell from 0.25 to 0.15 |

Other rows are down by 6% or less, but for the slowest rename with 3 front-ends: 0.12 s to 0.16.
Two losses of 22d36c21 are not there. Synced overwrites over NFS are level. **Its 8% in files a second over NFS came from timing a new cluster's first storm,** which is slow and uneven in every build.
These are three storms of 1 s in a row, on one cluster of 80 front-ends. The build was a trial between those two.

| Files a second over NFS | First storm | Second | Third |
|---|---|---|---|
| 25d8cf4e | 7,040; 13,916; 15,604 | 15,311; 17,684; 18,854 | 15,433; 18,238; 19,234 |
| The trial | 13,499; 12,109; 13,857 | 19,735; 19,138; 21,033 | 19,512; 19,465; 21,828 |
| ...without lookups from one copy, and their notes | 15,344; 11,807; 17,371 | 21,786; 19,346; 22,129 | 22,022; 19,015; 22,306 |

On another machine, first storms of 1.5 s made 9,827, 10,548 and 11,848 files a second, with 15 messages each. Without lookups they made 11,382, 13,337 and 14,512, with 11. So lookups cost a first storm up to a fifth, and later ones a twentieth.
They stay, since they go round a slow enclosure. `scripts/crowd.sh` now times two storms.

## The method

32 virtual cores (AMD EPYC) ran the nodes, the mounts and the load, with drives in memory. The builds took three turns each, 25d8cf4e first, and e53a0cb0's scripts and `shoal bench` loaded both. Every answer was right.
No request of a checkpoint or of the row `files` was sent again. The first three commands shared a machine, and the others a second.

    sudo scripts/crowd.sh --runs 1 --load NEW --rows cycle --protocols 'nfs s3 mount' x=SHOAL@80
    sudo scripts/mount-speed.py SHOAL --rows behind --mib 1024
    sudo scripts/mount-names.py SHOAL --files 500 --rows small
    sudo scripts/crowd.sh --runs 1 --load NEW --rows 'files overwrite metadata read single replace' --protocols 'nfs s3 mount' --duration 1s x=SHOAL@80
    scripts/crowd.sh --runs 1 --load NEW --rows 'creates naming rename' --duration 500ms --flags --keep x=SHOAL@80
    scripts/crowd.sh --runs 1 --load NEW --rows 'files replace' --duration 1s --enclosures 4 x=SHOAL@3

| Seconds that the cores waited for the host, in each turn | 25d8cf4e | e53a0cb0 |
|---|---|---|
| The first machine | **221**; 16; **217** | 7; 18; 52 |
| The second | **2,559**; 2; 13 | **1,343**; 7; 3 |

**So the second machine's first turns say little of either build,** and 25d8cf4e's was cut off after 270 s. Its rows rest on two turns of a second each, and a difference of under a tenth is not sure.

## Every run

Semicolons divide the turns. A stall is the median of its turn's three rounds. The ratio is of the medians for the cycle's six rows and for one mount, and of the means of the last two turns for the rest.

| NFS | 25d8cf4e | e53a0cb0 | Ratio |
|---|---|---|---|
| Stall, s | 6.19; 2.83; 3.02 | 2.68; 2.82; 2.96 | 0.93 |
| ...the worst round, s | 9.21; 3.13; 3.24 | 2.87; 3.31; 3.17 | 0.98 |
| Samples' p99 meanwhile, ms | 5,800; 1,057; 827 | 1,024; 1,163; 1,147 | 1.09 |
| The nodes' CPU-seconds for a GB saved | 35.36; 16.74; 17.28 | 16.4; 17.44; 17.77 | 1.01 |
| Restore, s | 2.66; 1.92; 1.99 | 1.87; 1.97; 2.04 | 0.99 |
| Delete, file by file, s | 3.93; 2.67; 3.03 | 2.32; 2.38; 2.69 | 0.79 |
| Files of 4 KiB a second, in one directory | 6,999; 17,585; 18,158 | 2,091; 20,047; 20,862 | 1.14 |
| ...messages for each | 10.81; 9.92; 9.83 | 18.13; 8.02; 7.72 | 0.80 |
| ...CPU for each, µs | 2,846; 1,528; 1,549 | 7,140; 1,404; 1,375 | 0.90 |
| ...in the storm before that one | 2,908; 12,702; 13,350 | 2,619; 14,560; 15,525 | 1.15 |
| Deletes a second there | 9,585; 18,683; 19,718 | 3,888; 23,450; 24,816 | 1.26 |
| Files a second there, with increasing names | none; 16,998; 18,183 | 8,949; 18,545; 18,988 | 1.07 |
| ...with random names | none; 15,756; 16,919 | 9,033; 18,329; 20,873 | 1.20 |
| ...by write-then-rename | none; 9,213; 6,106 | 5,980; 9,504; 10,153 | 1.28 |
| ...by rank, in half a second | none; 13,569; 11,969 | 7,432; 16,718; 16,331 | 1.29 |
| Files a second in 128 new directories | none; 11,890; 11,073 | 5,620; 12,176; 14,158 | 1.15 |
| ...in a new directory each | none; 5,399; 4,955 | 3,573; 5,681; 5,461 | 1.08 |
| Lookups a second | 24,471; 29,008; 29,035 | 15,047; 39,191; 35,811 | 1.29 |
| ...with 5% of writes | 26,491; 31,577; 31,233 | 16,372; 39,282; 34,408 | 1.17 |
| Synced overwrites of 4 KiB a second, in a file each | 10,456; 13,088; 12,549 | 9,813; 12,689; 13,397 | 1.02 |
| ...in one shared file | 6,279; 8,908; 8,829 | 8,031; 9,140; 9,714 | 1.06 |
| Samples, MB/s | 480; 690; 669 | 334; 783; 747 | 1.13 |
| ...their p99, ms | 40.96; 27.52; 37.12 | 65.02; 23.42; 25.6 | 0.76 |
| Shards, MB/s | 3,770; 4,824; 5,308 | 2,681; 4,999; 4,760 | 0.96 |
| One file for all readers, MB/s | 4,590; 5,185; 5,896 | 2,994; 5,002; 5,452 | 0.94 |
| One client writes 1 GiB, MB/s | 477; 586; 580 | 250; 577; 557 | 0.97 |
| ...and reads it | 741; 952; 937 | 392; 888; 860 | 0.93 |
| Files a second onto one name | 10.02; 141; 133 | 39.24; 139; 131 | 0.99 |
| ...the slowest, s | 1.94; 0.14; 0.17 | 0.47; 0.14; 0.14 | 0.90 |
| 3 front-ends: files a second | none; 29,854; 29,177 | 26,345; 26,619; 27,948 | 0.92 |
| ...in the storm before that one | none; 29,382; 26,907 | 27,190; 26,769; 27,174 | 0.96 |
| ...deletes a second | none; 32,055; 30,525 | 29,502; 28,504; 30,207 | 0.94 |
| ...files a second onto one name | none; 164; 179 | 141; 151; 161 | 0.91 |
| ...the slowest, s | none; 0.14; 0.1 | 0.16; 0.14; 0.17 | 1.29 |

| S3 | 25d8cf4e | e53a0cb0 | Ratio |
|---|---|---|---|
| Stall, s | 3.71; 2.91; 3.1 | 2.67; 2.64; 2.89 | 0.86 |
| ...the worst round, s | 3.75; 2.97; 3.43 | 2.68; 2.67; 2.99 | 0.78 |
| Samples' p99 meanwhile, ms | 840; 778; 659 | 819; 815; 545 | 1.05 |
| The nodes' CPU-seconds for a GB saved | 20.08; 17.62; 18.17 | 16.62; 16.44; 17.31 | 0.91 |
| Restore, s | 1.87; 1.61; 1.92 | 1.52; 1.59; 1.65 | 0.85 |
| Delete, file by file, s | 3.76; 3.05; 3.33 | 2.72; 2.74; 2.85 | 0.82 |
| Files of 4 KiB a second, in one directory | 7,479; 16,157; 16,446 | 4,823; 18,272; 17,823 | 1.11 |
| ...messages for each | 14.87; 12.11; 11.42 | 13.75; 9.56; 9.77 | 0.82 |
| ...CPU for each, µs | 2,916; 1,728; 1,729 | 3,841; 1,594; 1,641 | 0.94 |
| ...in the storm before that one | 4,828; 15,630; 13,116 | 8,134; 20,140; 21,035 | 1.43 |
| Deletes a second there | 6,380; 13,724; 12,428 | 2,954; 15,155; 15,318 | 1.17 |
| Files a second there, with increasing names | none; 10,746; 14,187 | 10,907; 15,221; 19,806 | 1.40 |
| ...with random names | none; 8,833; 8,686 | 3,915; 15,923; 15,396 | 1.79 |
| ...by rank, in half a second | none; 5,070; 9,956 | 12,474; 15,743; 16,705 | 2.16 |
| Files a second in 128 new directories | none; 1,734; 1,590 | 1,048; 1,614; 1,958 | 1.07 |
| ...in a new directory each | none; 2,156; 2,418 | 1,908; 3,544; 4,266 | 1.71 |
| Lookups a second | 11,388; 16,105; 17,080 | 7,307; 24,882; 22,504 | 1.43 |
| ...with 5% of writes | 9,044; 12,185; 12,651 | 5,397; 17,294; 15,852 | 1.33 |
| Samples, MB/s | 504; 706; 723 | 279; 832; 826 | 1.16 |
| ...their p99, ms | 38.91; 27.65; 27.14 | 69.63; 27.01; 24.19 | 0.93 |
| Shards, MB/s | 4,660; 6,759; 7,491 | 2,617; 7,017; 6,925 | 0.98 |
| One file for all readers, MB/s | 5,731; 7,149; 8,012 | 2,783; 8,410; 8,167 | 1.09 |
| One client writes 1 GiB, MB/s | 367; 409; 392 | 323; 395; 387 | 0.98 |
| ...and reads it | 1,193; 1,299; 1,264 | 1,082; 1,352; 1,278 | 1.03 |
| Files a second onto one name | 81.22; 847; 886 | 174; 827; 845 | 0.96 |
| ...the slowest, s | 0.71; 0.11; 0.13 | 0.59; 0.18; 0.16 | 1.42 |
| 3 front-ends: files a second | none; 29,114; 27,163 | 25,611; 25,434; 28,841 | 0.96 |
| ...in the storm before that one | none; 28,339; 28,048 | 26,184; 24,242; 26,182 | 0.89 |
| ...deletes a second | none; 17,926; 20,358 | 21,643; 19,168; 21,648 | 1.07 |
| ...files a second onto one name | none; 660; 649 | 615; 661; 627 | 0.98 |
| ...the slowest, s | none; 0.22; 0.28 | 0.22; 0.15; 0.14 | 0.58 |

| 64 mounts | 25d8cf4e | e53a0cb0 | Ratio |
|---|---|---|---|
| Stall, s | 14.25; 13.31; 14.56 | 5.38; 5.32; 5.28 | 0.37 |
| ...the worst round, s | 14.52; 14.23; 17.45 | 7.15; 5.5; 5.66 | 0.39 |
| Samples' p99 meanwhile, ms | 1,974; 1,802; 2,884 | 2,998; 2,359; 2,228 | 1.20 |
| The nodes' CPU-seconds for a GB saved | 62.09; 59.1; 65.49 | 30.13; 26.63; 26.79 | 0.43 |
| Restore, s | 6.04; 5.64; 6.48 | 3.48; 3.25; 3.21 | 0.54 |
| Delete, file by file, s | 12.88; 12.07; 16.51 | 3.26; 3.26; 3.22 | 0.25 |
| Files of 4 KiB a second, in one directory | 1,356; 1,964; 1,743 | 1,376; 8,167; 7,983 | 4.36 |
| ...messages for each | 35.3; 36.04; 37.25 | 28.62; 11.23; 12.15 | 0.32 |
| ...CPU for each, µs | 11,142; 8,932; 10,052 | 10,331; 2,297; 2,409 | 0.25 |
| ...in the storm before that one | 1,089; 1,718; 1,682 | 1,858; 7,499; 6,782 | 4.20 |
| Deletes a second there | 1,680; 2,284; 2,092 | 5,334; 8,513; 9,030 | 4.01 |
| Lookups a second | 1,824; 3,637; 3,611 | 4,961; 14,902; 14,230 | 4.02 |
| ...with 5% of writes | 1,720; 3,304; 3,239 | 4,253; 12,488; 11,764 | 3.71 |
| Synced overwrites of 4 KiB a second, in a file each | 7,163; 8,915; 8,447 | 4,286; 10,377; 10,223 | 1.19 |
| ...in one shared file | 4,854; 6,161; 5,800 | 2,748; 8,856; 8,549 | 1.46 |
| Samples, MB/s | 121; 203; 203 | 184; 457; 448 | 2.23 |
| ...their p99, ms | 125; 77.82; 77.82 | 102; 43.78; 44.8 | 0.57 |
| Shards, MB/s | 1,090; 2,631; 2,974 | 1,457; 2,335; 3,331 | 1.01 |
| One file for all readers, MB/s | 2,015; 2,857; 3,553 | 1,064; 3,512; 3,940 | 1.16 |
| One client writes 1 GiB, MB/s | 426; 534; 589 | 354; 869; 813 | 1.50 |
| ...and reads it | 1,222; 2,031; 2,001 | 703; 1,859; 1,879 | 0.93 |
| Files a second onto one name | 7.24; 108; 111 | 20.69; 92.91; 114 | 0.94 |
| ...the slowest, s | 2.8; 0.37; 0.2 | 1.13; 0.32; 0.24 | 0.98 |

| One mount | 25d8cf4e | e53a0cb0 | Ratio |
|---|---|---|---|
| With `write-behind`, one thread writes a MiB at a time, MB/s | 1,118; 1,151; 936 | 1,090; 1,123; 1,187 | 1.00 |
| ...reads so | 1,240; 1,294; 1,071 | 1,092; 1,111; 1,197 | 0.90 |
| ...writes tensors of 32 MB | 1,281; 1,413; 1,177 | 1,253; 1,378; 1,334 | 1.04 |
| ...reads them | 1,818; 1,986; 1,772 | 2,084; 1,966; 2,127 | 1.15 |
| ...through a mapping | 1,115; 1,206; 989 | 1,123; 1,196; 1,144 | 1.03 |
| Eight threads write a file each | 2,456; 2,371; 2,122 | 2,363; 2,450; 2,564 | 1.03 |
| ...read them | 4,735; 4,847; 4,016 | 4,365; 4,703; 4,439 | 0.94 |
| One thread writes 4 KiB at a time | 31; 32; 26 | 44; 42; 42 | 1.35 |
| ...reads so | 42; 39; 28 | 27; 38; 33 | 0.85 |
| With no options, one thread creates 4 KiB, a second | 99; 94; 78 | 137; 165; 158 | 1.68 |
| `stat` | 201; 191; 152 | 400; 438; 491 | 2.29 |
| Read 4 KiB | 135; 131; 105 | 248; 262; 287 | 2.00 |
| `unlink` | 124; 128; 100 | 207; 228; 242 | 1.84 |

Over S3, files in new directories are slow in both builds. A PUT must first make its directory, and half a second may show little else. That was not traced.

## The first series, which found the worst loss

The build was 3f8b2e0d. Storms lasted 0.7 s and the rest 1 s, and there were 16 mounts. The cores waited 95, 4 and 12 s in 25d8cf4e's turns, and 82, 2 and 3 in the others. These are the rows that lost, and the rest agreed with the tables above or were level.

| | 25d8cf4e | 3f8b2e0d |
|---|---|---|
| 3 front-ends: PUTs a second onto one key | 545; 670; 679 | 534; 556; 573 |
| ...the slowest, s | 0.40; 0.16; 0.16 | 0.65; 0.91; 0.35 |
| ...renames a second onto one name | 118; 186; 188 | 135; 147; 151 |
| 80 front-ends: one client writes over NFS, MB/s | 532; 602; 553 | 501; 559; 540 |
| ...and reads | 770; 874; 932 | 814; 961; 900 |
| ...writes over S3 | 390; 400; 399 | 356; 401; 378 |
| ...samples over NFS | 620; 735; 637 | 531; 595; 846 |

## Beside Ceph

The systems took three turns each on one such machine, Ceph first, with a new cluster each time. **Drives were files on one virtual disk.** Shoal was d0f178dc, from shortly before the final build.

| | Shoal | Ceph 16.2.15, from Debian 12 |
|---|---|---|
| At the ack, data is | Synced, and outlives two drives | The same |
| ...and names are | Synced, in three copies | The same |
| Drives, and stripes | 7 enclosures of one drive, which is the fewest that it takes. So up to 5+2 | 6 BlueStore OSDs, [set up as before](peers.md#the-systems). 4+2, which writes 7% more |
| S3 | 2 front-ends | 2 gateways |
| NFS | The same 2, and the same files | 1 nfs-ganesha on CephFS, with one MDS. Two have stalled in one directory |
| 8 FUSE mounts | `write-behind` | `ceph-fuse`, with a cache of 512 MiB, half of which could be dirty |

Syncs were [counted in an earlier run](peers.md#what-an-ack-means), and not again. Each interface saved one small checkpoint and then the main job's, in the order S3, mounts, NFS, with no rest.

    shoal bench train --rounds 1 --keep --timeout 120s --size 2GiB --writers 128
    shoal bench train --rounds 1 --keep --timeout 120s --size 4GiB --writers 2000 --small-files 8

| Seconds | Stall: Shoal | Ceph | Restore: Shoal | Ceph | Samples' p99: Shoal | Ceph |
|---|---|---|---|---|---|---|
| 2,000 writers, S3 | 8.74; 8.61; 8.69 | 27.2; 28.5; 20.2 | 1.85; 2.18; 1.86 | 4.73; 5.12; 4.14 | 0.28; 0.07; 0.09 | 21.6; 23.9; 14.4 |
| ...mounts | 7.87; 10.57; 9.15 | 38.2; 41.9; 36.0 | 2.24; 2.23; 2.23 | 10.5; 8.15; 9.2 | 0.29; 0.17; 0.19 | 1.58; 8.26; 6.91 |
| ...NFS | 3.76; 3.79; 4.14 | 28.6; 30.5; 28.4 | 1.73; 1.85; 1.96 | 18.8; 19.4; 19.8 | 0.02; 0.02; 0.02 | 27.7; 33.3; 27.9 |
| 128 writers, S3 | 1.47; 1.49; 1.83 | 3.31; 2.88; 2.74 | 0.74; 0.77; 0.80 | 1.17; 1.02; 0.96 | 0.02; 0.04; 0.03 | 1.57; 1.18; 1.18 |
| ...mounts | 1.54; 1.48; 1.54 | 3.86; 2.83; 8.25 | 0.83; 0.85; 0.90 | 4.51; 4.38; 3.87 | 0.11; 0.13; 0.08 | 1.78; 1.57; 6.65 |
| ...NFS | **6.19; 5.32; 6.15** | 3.39; 2.89; 2.77 | 0.79; 0.87; 0.85 | 1.56; 1.31; 1.22 | 0.03; 0.03; 0.02 | 0.77; 0.41; 0.28 |

Every answer was right, and nothing was sent again. The cores waited 38, **295** and 12 s in Ceph's turns, and 6, 2 and 3 in Shoal's.

**The disk was not the same for both, which was a mistake of method.** `fio` wrote 2,694, 1,861 and 1,787 MB/s just before Ceph's turns, and 804, 535 and 683 just before Shoal's. Such a disk [slows down after a burst](one-machine.md), and Shoal's checkpoints followed each other three times as closely.
The lost row is 3 GB at 500 MB/s. So e53a0cb0 ran the NFS rows again on another machine, without Ceph, and with 10 s of rest before each. 128 writers then took 1.10, 1.33 and 1.35 s.
2,000 took 10.35, 3.62 and 5.20. In the first of those the host withheld 17 s, and one request was sent again after its connection was closed. Why was not looked for. The 8.7 s over S3 may be the disk's too, and was not run again.

## What this leaves out

Linux's calls over NFS, the kinds of `creates` other than `rank` through mounts, the cycle with few front-ends, Ceph's client in the kernel, and a current release of Ceph.
