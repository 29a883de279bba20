# The main job on three builds, over NFS, S3 and the mount

2027-01-09. The first version (3aac1f7), the first release (b52cb85) and the final code (2c526d07) took turns, three times each.
32 virtual cores ran all the nodes, the mounts and the load, with 24 enclosures in memory. Every answer was right, and no run of the series failed.

    sudo scripts/crowd.sh --rows 'cycle files overwrite metadata' --protocols 'nfs s3 mount' --skew 0.5 --duration 2s old=b52cb85@80 final=.@80
    scripts/crowd.sh --rows 'cycle files overwrite metadata' --skew 0.5 --duration 2s first=3aac1f7@4 final=.@4

Each turn was one call with `--runs 1`, in the order 3aac1f7, b52cb85, final with 80 front-ends, final with 4. The final code's `shoal bench` loaded them all.

- **The cycle.** 2,000 writers save 4 GiB in uneven shards, and eight small files each, into one directory. Meanwhile 200 shuffled samples and 32 MiB of shards are read each second. Each run has a new cluster and new data.
- **Uneven traffic.** Of 80 front-ends, the busiest has nine times the NFS or S3 clients of the idlest. Lookups follow Zipf's law.
- **Mounts.** 64 share the writers, with `write-behind`. They have no leases, as on any virtual machine by default. 3aac1f7 has no mount.
- **CPU** is that of front-ends, servers and enclosures. It includes the reads, and leaves out the mounts and the load.
- **Noise.** The virtual cores waited for the host for 46, 3 and 6 s in the turns of the two older builds, and for 3, 4 and 4 s in the final code's. So the older builds' first runs look too bad. No "better" depends on them.

## Every run

Semicolons divide the runs. A stall is the median of its run's three rounds. Ranges that overlap are undecided.

| NFS | b52cb85, 80 | Final, 80 | Final is | 3aac1f7, 4 | Final, 4 | Final is |
|---|---|---|---|---|---|---|
| Every round's stall, s | 3.25 4.31 5.82; 2.93 2.88 2.86; 2.92 2.93 3.10 | 2.58 2.66 2.35; 2.52 2.58 2.57; 2.65 2.51 2.67 |  | 4.76 3.85 3.92; 2.40 2.41 2.44; 2.49 2.37 2.42 | 1.88 1.88 1.92; 1.90 1.95 1.98; 1.87 1.92 1.96 |  |
| Stall, s | 4.31; 2.88; 2.93 | 2.58; 2.57; 2.65 | better | 3.92; 2.41; 2.42 | 1.88; 1.95; 1.92 | better |
| ...the worst round, s | 5.82; 2.93; 3.10 | 2.66; 2.58; 2.67 | better | 4.76; 2.44; 2.49 | 1.92; 1.98; 1.96 | better |
| Read p99 before, ms | 35; 37; 36 | 37; 33; 40 | undecided | 8; 6; 6 | 7; 11; 9 | undecided |
| Read p99 meanwhile, ms | 1,737; 889; 831 | 631; 713; 729 | better | 1,991; 569; 647 | 136; 97; 214 | better |
| CPU-seconds for a GB saved | 23.7; 16.6; 17.2 | 14.4; 14.8; 15.1 | better | 21.8; 13.0; 13.0 | 10.7; 10.9; 10.8 | better |
| ...for a GB restored | 10.2; 8.9; 9.4 | 8.9; 9.5; 9.1 | undecided | 7.7; 7.0; 7.5 | 6.3; 6.4; 6.5 | better |
| Restore, s | 2.02; 1.45; 1.48 | 1.46; 1.50; 1.49 | undecided | 1.44; 1.26; 1.34 | 1.14; 1.16; 1.18 | better |
| Delete, s | 5.54; 2.04; 2.18 | 2.13; 2.22; 2.23 | undecided | 1.67; 1.53; 1.63 | 1.82; 1.90; 1.86 | **worse** |
| Requests sent again | 10; 0; 434 | 0; 0; 0 |  | 0; 0; 0 | 0; 0; 0 |  |
| Files a second | 15,022; 15,582; 13,889 | 15,818; 15,945; 15,726 | better | 14,435; 18,264; 18,103 | 23,562; 23,388; 23,095 | better |
| ...CPU for each, µs | 1,921; 1,868; 2,058 | 1,837; 1,819; 1,854 | better | 1,597; 1,398; 1,403 | 1,146; 1,150; 1,159 | better |
| Deletes a second | 24,405; 25,484; 22,148 | 20,257; 23,158; 20,888 | undecided | 18,626; 24,037; 23,908 | 21,845; 22,620; 22,156 | undecided |
| Lookups a second | 37,651; 37,679; 34,252 | 35,093; 34,652; 34,141 | undecided | 43,562; 52,006; 52,731 | 65,832; 61,198; 63,513 | better |
| ...with 5% of writes | 38,732; 38,603; 36,298 | 39,175; 36,594; 35,339 | undecided | 37,409; 45,322; 45,483 | 56,827; 53,204; 57,358 | better |
| Overwrites a second, a file each | 11,843; 11,413; 10,993 | 11,795; 11,852; 11,793 | undecided | 8,702; 9,052; 8,901 | 11,238; 10,813; 10,856 | better |
| ...in one file | 1,105; 1,059; 1,037 | 11,057; 10,887; 10,840 | better | 4,912; 5,569; 5,552 | 10,561; 9,254; 9,356 | better |

| S3 | b52cb85, 80 | Final, 80 | Final is | 3aac1f7, 4 | Final, 4 | Final is |
|---|---|---|---|---|---|---|
| Every round's stall, s | 3.89 3.84 4.17; 3.12 4.75 3.68; 6.03 3.56 5.80 | 2.54 2.61 2.68; 2.64 2.68 2.99; 2.61 2.81 2.76 |  | 2.77 2.72 2.92; 2.51 2.43 2.51; 2.61 2.59 2.59 | 1.81 1.84 1.88; 1.74 1.78 1.95; 1.81 1.90 1.94 |  |
| Stall, s | 3.89; 3.68; 5.80 | 2.61; 2.68; 2.76 | better | 2.77; 2.51; 2.59 | 1.84; 1.78; 1.90 | better |
| ...the worst round, s | 4.17; 4.75; 6.03 | 2.68; 2.99; 2.81 | better | 2.92; 2.51; 2.61 | 1.88; 1.95; 1.94 | better |
| Read p99 before, ms | 39; 42; 35 | 50; 45; 50 | **worse** | 5; 5; 5 | 11; 9; 11 | **worse** |
| Read p99 meanwhile, ms | 709; 688; 659 | 451; 614; 635 | better | 216; 222; 162 | 151; 209; 179 | undecided |
| CPU-seconds for a GB saved | 23.0; 23.9; 31.9 | 15.6; 16.5; 16.3 | better | 15.5; 14.3; 14.8 | 10.8; 10.5; 11.0 | better |
| ...for a GB restored | 8.6; 8.2; 8.8 | 8.4; 8.7; 8.4 | undecided | 6.8; 6.2; 6.4 | 5.5; 5.4; 5.5 | better |
| Restore, s | 1.49; 1.34; 1.46 | 1.35; 1.44; 1.40 | undecided | 1.18; 1.05; 1.08 | 0.96; 0.93; 0.94 | better |
| Delete, s | 3.04; 2.71; 3.24 | 2.47; 2.48; 2.51 | better | 2.20; 2.00; 2.10 | 2.11; 2.14; 2.23 | undecided |
| Requests sent again | 0; 0; 0 | 0; 0; 0 |  | 513; 0; 0 | 0; 0; 0 |  |
| Files a second | 7,808; 11,449; 2,986 | 16,535; 20,847; 18,017 | better | 16,976; 18,926; 19,362 | 25,490; 24,434; 25,533 | better |
| ...CPU for each, µs | 3,334; 2,513; 9,023 | 1,748; 1,404; 1,634 | better | 1,516; 1,405; 1,382 | 1,099; 1,142; 1,079 | better |
| Deletes a second | 10,614; 11,178; 5,768 | 15,402; 15,699; 15,175 | better | 15,040; 18,050; 17,344 | 14,180; 14,146; 16,393 | undecided |
| Lookups a second | 20,224; 20,832; 18,465 | 20,289; 20,967; 18,721 | undecided | 40,800; 46,882; 44,418 | 55,158; 50,673; 55,050 | better |
| ...with 5% of writes | 13,790; 14,222; 12,725 | 14,114; 13,857; 14,010 | undecided | 29,195; 32,588; 31,393 | 35,485; 31,439; 33,248 | undecided |

| Mounts | b52cb85, 80 | Final, 80 | Final is |
|---|---|---|---|
| Every round's stall, s | 16.0 16.1 16.2; 14.8 14.6 14.4; 14.9 15.2 16.3 | 11.9 11.8 12.0; 12.3 11.9 12.0; 12.6 12.6 13.3 |  |
| Stall, s | 16.1; 14.6; 15.2 | 11.9; 12.0; 12.6 | better |
| ...the worst round, s | 16.2; 14.8; 16.3 | 12.0; 12.3; 13.3 | better |
| Read p99 before, ms | 57; 53; 62 | 47; 43; 42 | better |
| Read p99 meanwhile, ms | 1,229; 1,180; 1,278 | 1,360; 1,262; 1,491 | undecided |
| CPU-seconds for a GB saved | 70.5; 65.7; 69.7 | 52.2; 53.2; 57.0 | better |
| ...for a GB restored | 24.1; 21.1; 23.7 | 20.5; 21.0; 21.9 | undecided |
| Restore, s | 5.55; 5.21; 5.42 | 5.05; 5.13; 5.34 | undecided |
| Delete, s | 18.4; 17.8; 18.8 | 11.2; 11.2; 12.2 | better |
| Files a second | 1,596; 1,670; 1,529 | 1,850; 1,810; 1,683 | better |
| ...CPU for each, µs | 11,447; 11,328; 12,290 | 10,091; 10,387; 11,178 | better |
| Deletes a second | 2,034; 2,029; 1,886 | 2,223; 2,119; 2,082 | better |
| Lookups a second | 3,511; 3,979; 3,514 | 4,098; 3,744; 3,647 | undecided |
| ...with 5% of writes | 3,507; 3,886; 3,453 | 4,263; 4,033; 3,715 | undecided |
| Overwrites a second, a file each | 7,136; 7,069; 6,714 | 7,504; 7,300; 7,114 | undecided |
| ...in one file | 1,159; 1,076; 1,118 | 6,455; 6,186; 6,009 | better |

## What it shows

- The stall, the worst round, files a second and CPU for a GB are better than in both older builds, over every protocol. Over NFS the gain in files at 80 is only 5%.
- Read p99 during a checkpoint is still 0.6 to 1.4 s at 80, where the cores are full.
- Two things are worse. S3's read p99 between checkpoints has risen by 5 to 10 ms, and deleting a checkpoint over NFS takes 14% longer than in 3aac1f7. Neither cause was looked for.
- On the same cores, 4 front-ends beat 80. This machine cannot show growth: see [the runs on separate machines](at-size.md).
- **Through mounts the stall is 4.7 times NFS's,** and files a second are a ninth.

## Where the mount's time goes

The kernel locks a directory for each create and unlink, so a mount makes one at a time. The 64 mounts each create 281 files of a checkpoint, and 35 ms for each, as in the storm of files, makes 10 of the 12 s.
Each also takes more requests. These were counted by the front-ends, with eight threads on one mount, in a directory two deep:

| Requests | LOOKUP | The change | Directories, without leases | ...with them |
|---|---|---|---|---|
| Create, write, sync | 1 | 2 | 4.0 | 1.1 |
| Unlink | 1 | 1 | 4.0 | 0.3 |

But the lock is not the whole of it. At 80 a file through mounts costs the nodes 10 ms of CPU, against 1.8 over NFS, so they keep 19 cores busy. In a trial, 32 mounts made as many files as 64 did with leases: 1,665 a second, and 1,636.
That CPU was not profiled. A front-end's profile of the cycle over NFS was flat: a third in system calls, and nothing else above 3%.

**A wrong figure of ours.** Deleting through mounts had seemed twelve times as slow as over NFS. Part of that was `shoal bench`, which looked up each file in turn before it deleted any. 2c526d07 ended that.

## Trials, and what failed

These were on 07890607, once each.

| Trial | Result |
|---|---|
| 3aac1f7 with 80 front-ends | No checkpoint was saved within 35 s. The cores waited 91 s for the host |
| 3aac1f7 with 4, NFS | Stalls of 2.69, 2.78 and 2.85 s; 15,683 files a second |
| The cycle through 64 mounts | One stall of 14.7 s. The run then met its deadline of 80 s, probably in those lookups of the benchmark's |
| 64 mounts with leases | 1,636 files and 2,226 deletes a second; the metadata mix 4,227; overwrites 7,315 and 5,545 |
| 32 mounts with leases | Cut off by the trial's own time limit |

250 mounts, for eight ranks each, do not fit on one address: a mount takes up to three of the 359 privileged ports for each front-end.

On a busy machine, four of eleven small runs through mounts took 25 to 240 s to end after their last phase. One had nothing left to do but `umount`. It did not happen while it was watched, nor on the quiet machine, and the cause is unknown.

These were timed by hand on three busy cores, once each, with a checkpoint of 18,001 files:

| | Seconds |
|---|---|
| Make a snapshot; delete it | 0.08; 0.58 |
| Clone the checkpoint; one shard | 8.8; 0.10 |
| Move it into `.trash`; `shoal rm -r` | 0.25; 0.28 |
| List it with `s5cmd`; with `ls -f` through a mount | 1.2; 0.24 |
| **`ls -l` through a mount without leases;** in a snapshot | **79; 94** |
