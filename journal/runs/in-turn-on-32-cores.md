# In turn with 25d8cf4e, on 32 cores

*2027-01-11.*

**The question.** Has any workload lost to 25d8cf4e, where CPU is the limit?

**The answer.** Mounts save 2.7 times as fast, and make four times the files. S3 gains a tenth in the stall, and more in small requests. Over NFS the stall is level, and lookups and deletes gain a fifth. These have lost:

| | Loss | How sure |
|---|---|---|
| Samples' p99 during a save, through mounts | 1.5 s to 1.9 | The ranges are apart without 25d8cf4e's disturbed first turn. [4a9de17b had 3.8](reads-and-mounts-at-the-whole-size.md#on-32-cores) |
| ...over NFS | 0.8 s to 1.0 | The same. 4a9de17b had 0.8. Most of this figure is [the benchmark's own queue](samples-and-restores-traced.md) |
| Synced overwrites over NFS, in a file each | 10% | The ranges are apart. The messages for each are the same |
| Files a second over NFS | 8%, and 7% with Linux's calls | The ranges overlap, but each file takes a tenth more CPU |
| One thread that reads 4 KiB at a time through a mount | 24% | The ranges are apart, but the file has only 2 MiB |

No cause was looked for, and none of these is mended.

## The method

32 virtual cores (AMD EPYC) ran 80 front-ends, 24 enclosures with drives in memory, the mounts and the load. The builds took three turns each, 25d8cf4e first. 22d36c21's scripts and `shoal bench` loaded both.
Every answer was right, and no request of a checkpoint or a storm of files was sent again. A turn of the first series was:

    sudo scripts/crowd.sh --rows cycle --runs 1 --protocols 'nfs s3 mount' --load NEW x=SHOAL@80

The second series had another such machine. Its first two commands use 3 front-ends over 4 enclosures.

    sudo scripts/mount-speed.py SHOAL --rows behind --mib 1024
    sudo scripts/mount-names.py SHOAL --files 500 --rows small
    scripts/crowd.sh --rows files --runs 1 --duration 2s --protocols nfs --flags --as-linux --load NEW x=SHOAL@80
    sudo scripts/crowd.sh --rows 'files overwrite metadata' --runs 1 --duration 2s --protocols 'nfs s3 mount' --load NEW x=SHOAL@80

| Seconds that the cores waited for the host, in each turn | 25d8cf4e | 22d36c21 |
|---|---|---|
| The cycle | **78**; 4; 2 | 2; 1; 1 |
| The rest | **28**; 8; 3 | 3; **22**; 3 |

So 25d8cf4e's first turns look too bad, and so does 22d36c21's second turn of small requests.

## Every run

Semicolons divide the turns. A stall is the median of its turn's three rounds. Ranges that overlap are undecided.

| NFS | 25d8cf4e | 22d36c21 | Of the median | It is |
|---|---|---|---|---|
| Stall, s | 4.63; 2.51; 2.43 | 2.65; 2.39; 2.49 | 0.99 | undecided |
| ...the worst round, s | 6.88; 2.70; 2.66 | 2.95; 2.60; 2.51 | 0.96 | undecided |
| Samples' p99 meanwhile, s | 3.59; 0.82; 0.77 | 1.06; 0.97; 0.85 | 1.18 | undecided |
| The nodes' CPU-seconds for a GB saved | 29.6; 15.5; 14.8 | 16.6; 15.1; 14.8 | 0.97 | undecided |
| Restore, s | 2.06; 1.65; 1.61 | 1.76; 1.64; 1.57 | 0.99 | undecided |
| Delete, file by file, s | 2.65; 2.32; 2.26 | 2.18; 2.06; 2.08 | 0.90 | better |
| Files of 4 KiB a second, in one directory | 11,878; 12,734; 13,170 | 11,712; 11,615; 12,939 | 0.92 | undecided |
| ...messages for each | 14.0; 13.1; 13.7 | 14.4; 14.2; 13.6 | 1.04 | undecided |
| ...CPU for each, µs | 2,332; 2,203; 2,135 | 2,433; 2,461; 2,258 | 1.10 | undecided |
| ...with Linux's calls | 8,908; 8,864; 7,911 | 8,277; 7,823; 8,331 | 0.93 | undecided |
| Deletes a second there | 16,619; 19,254; 17,922 | 22,192; 22,282; 24,233 | 1.24 | better |
| ...with Linux's calls | 10,227; 10,498; 10,010 | 13,413; 11,576; 12,448 | 1.22 | better |
| Lookups a second | 29,734; 31,578; 32,154 | 41,034; 37,694; 38,278 | 1.21 | better |
| ...with 5% of writes | 28,822; 32,843; 34,413 | 38,451; 34,983; 37,596 | 1.14 | better |
| ...messages for each | 7.7; 7.6; 7.5 | 4.9; 5.0; 5.0 | 0.66 | better |
| Synced overwrites of 4 KiB a second, in a file each | 10,611; 10,795; 11,372 | 10,277; 9,381; 9,723 | 0.90 | **worse** |
| ...messages for each | 12.2; 12.8; 12.6 | 12.5; 11.9; 12.8 | 0.99 | undecided |
| ...in one shared file | 8,758; 9,481; 10,128 | 9,558; 8,636; 10,063 | 1.01 | undecided |

| S3 | 25d8cf4e | 22d36c21 | Of the median | It is |
|---|---|---|---|---|
| Stall, s | 2.84; 2.65; 2.59 | 2.53; 2.38; 2.38 | 0.90 | better |
| ...the worst round, s | 2.94; 2.71; 2.66 | 2.54; 2.52; 2.43 | 0.93 | better |
| Samples' p99 meanwhile, s | 0.77; 0.73; 0.59 | 0.61; 0.68; 0.57 | 0.84 | undecided |
| The nodes' CPU-seconds for a GB saved | 16.7; 16.3; 16.1 | 16.0; 15.3; 15.2 | 0.94 | better |
| Restore, s | 1.74; 1.57; 1.46 | 1.41; 1.46; 1.55 | 0.93 | undecided |
| Delete, file by file, s | 3.10; 2.60; 2.62 | 2.31; 2.27; 2.23 | 0.87 | better |
| Files of 4 KiB a second, in one directory | 16,259; 16,576; 16,282 | 19,996; 18,832; 20,483 | 1.23 | better |
| ...messages for each | 10.9; 11.6; 12.2 | 8.0; 7.8; 8.0 | 0.69 | better |
| ...CPU for each, µs | 1,751; 1,690; 1,711 | 1,463; 1,539; 1,439 | 0.86 | better |
| Deletes a second there | 12,642; 13,015; 14,404 | 16,281; 15,963; 17,479 | 1.25 | better |
| Lookups a second | 14,301; 16,827; 16,253 | 26,751; 24,819; 24,668 | 1.53 | better |
| ...with 5% of writes | 10,195; 11,751; 11,551 | 17,286; 17,196; 17,476 | 1.50 | better |
| ...messages for each | 23.4; 20.3; 24.0 | 12.7; 11.9; 11.9 | 0.51 | better |

| 64 mounts | 25d8cf4e | 22d36c21 | Of the median | It is |
|---|---|---|---|---|
| Stall, s | 14.59; 12.54; 12.45 | 4.69; 4.62; 4.51 | 0.37 | better |
| ...the worst round, s | 14.89; 12.61; 12.49 | 5.96; 4.73; 4.73 | 0.38 | better |
| Samples' p99 meanwhile, s | 2.02; 1.51; 1.46 | 1.97; 1.92; 1.79 | 1.27 | undecided |
| The nodes' CPU-seconds for a GB saved | 63.0; 55.1; 54.5 | 25.5; 23.0; 22.6 | 0.42 | better |
| Restore, s | 5.97; 5.31; 5.26 | 2.89; 3.01; 2.87 | 0.54 | better |
| Delete, file by file, s | 12.57; 11.47; 11.47 | 2.94; 2.94; 2.84 | 0.26 | better |
| Files of 4 KiB a second, in one directory | 1,512; 1,633; 1,710 | 7,859; 6,773; 6,601 | 4.15 | better |
| ...messages for each | 40.9; 40.9; 39.4 | 12.1; 12.4; 14.2 | 0.30 | better |
| ...CPU for each, µs | 11,555; 10,978; 10,496 | 2,494; 2,859; 3,098 | 0.26 | better |
| Deletes a second there | 1,810; 1,953; 2,031 | 8,435; 6,557; 7,639 | 3.91 | better |
| Lookups a second | 2,742; 3,306; 3,191 | 13,096; 12,085; 12,577 | 3.94 | better |
| ...with 5% of writes | 3,180; 3,215; 3,518 | 13,311; 11,911; 11,892 | 3.70 | better |
| ...messages for each | 31.8; 30.8; 30.1 | 8.1; 8.2; 8.2 | 0.27 | better |
| Synced overwrites of 4 KiB a second, in a file each | 6,350; 6,429; 7,031 | 8,042; 8,150; 8,960 | 1.27 | better |
| ...in one shared file | 5,247; 5,819; 6,103 | 7,424; 7,436; 8,769 | 1.28 | better |

| One mount with `write-behind`, MB/s | 25d8cf4e | 22d36c21 | Of the median | It is |
|---|---|---|---|---|
| One thread writes a MiB at a time | 766; 1,101; 1,017 | 1,143; 1,133; 1,112 | 1.11 | better |
| ...reads so | 1,202; 1,163; 1,187 | 1,213; 904; 1,178 | 0.99 | undecided |
| ...writes tensors of 32 MB | 954; 1,444; 1,331 | 1,226; 1,301; 1,434 | 0.98 | undecided |
| ...reads them | 1,883; 1,894; 2,062 | 2,041; 1,830; 2,053 | 1.08 | undecided |
| ...through a mapping | 888; 1,086; 1,087 | 1,194; 1,005; 1,100 | 1.01 | undecided |
| ...writes 4 KiB at a time | 30; 31; 24 | 47; 43; 39 | 1.43 | better |
| ...reads so | 41; 43; 34 | 31; 33; 31 | 0.76 | **worse** |
| Eight threads write a file each | 1,611; 2,386; 2,483 | 2,586; 2,434; 2,477 | 1.04 | undecided |
| ...read them | 2,400; 4,190; 4,767 | 4,385; 4,206; 4,708 | 1.05 | undecided |

| One thread, on a mount with no options: a second (requests for each) | 25d8cf4e | 22d36c21 |
|---|---|---|
| Create 4 KiB | 112 (10) | 171; 164; 169 (4) |
| `stat` | 205 (7) | 519; 468; 497 (2) |
| Read 4 KiB | 154 (9) | 311; 246; 282 (4) |
| `unlink` | 133 (8) | 231; 200; 239 (2) |

25d8cf4e has one run there: the others printed nothing within their limit of 15 s. [A run on five busy cores](figures-of-earlier-builds.md#small-calls-through-the-native-mount) was twice as fast as these, perhaps because idle virtual cores wake slowly.

## What this leaves out

- [Three builds](three-builds.md) had 15,800 files a second over NFS. That was 2c526d07, on another day, with uneven clients and an older loader, so the two do not compare.
- The workloads `read`, `single` and `replace`, the other kinds of `creates`, 4 front-ends, and Ceph were not run.
- Fixes after 22d36c21 were not timed here. One gives a mount's large transfers more processors beside busy programs.
