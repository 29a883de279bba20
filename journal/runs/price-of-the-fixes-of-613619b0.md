# The price of the fixes of 613619b0

What do the fixes cost on the main job, at 80 front-ends over 24 enclosures?

**No cost can be told from the noise.** No figure of the new build lies wholly above the old one's range. Leaving out 613619b0's first run, the mount's stall is 4 to 10% longer in two runs of three, and its read p99 about 15% longer in those two.
Every answer was right. One NFS request was sent again in the new build's second run, with no fault, and its cause is not known.

## How it was measured

613619b0 and c709526d took turns on one new virtual machine of 32 cores, with drives in memory. There was no warm-up, and nothing was tuned. Each build was loaded by its own `shoal bench`.

    sudo scripts/crowd.sh --rows cycle --protocols 'nfs s3 mount' --skew 0.5 --runs 1 x=.@80

A run is three checkpoints by 2,000 writers. The host withheld 197 s of CPU in 613619b0's first run, and at most 8 s in each of the others. The 64 mounts had `write-behind`, and no `trust-clock`.

| Runs 1; 2; 3 | | 613619b0 | c709526d |
|---|---|---|---|
| Median stall, s | NFS | 6.41; 3.01; 3.11 | 3.12; 2.90; 2.78 |
| | S3 | 4.44; 3.02; 3.21 | 3.13; 3.14; 2.81 |
| | Mounts | 15.68; 12.84; 12.38 | 13.40; 13.64; 12.46 |
| Worst stall, s | NFS | 8.25; 3.06; 3.33 | 3.28; 3.17; 2.81 |
| | S3 | 4.49; 3.10; 3.34 | 3.24; 3.53; 3.08 |
| | Mounts | 16.11; 13.19; 13.05 | 13.75; 13.80; 12.78 |
| Read p99 meanwhile, ms | NFS | 4,162; 897; 983 | 864; 766; 778 |
| | S3 | 954; 729; 791 | 692; 688; 557 |
| | Mounts | 2,802; 1,540; 1,589 | 1,769; 1,802; 1,532 |
| The nodes' CPU-seconds for a GB | NFS | 35.2; 17.1; 18.3 | 17.5; 16.8; 16.1 |
| | S3 | 22.3; 18.1; 18.9 | 18.6; 18.8; 17.2 |
| | Mounts | 66.7; 56.4; 55.6 | 59.0; 60.5; 55.6 |
| Restore, s | NFS | 2.27; 1.61; 1.78 | 1.68; 1.60; 1.74 |
| | S3 | 2.01; 1.52; 1.53 | 1.60; 1.60; 1.46 |
| | Mounts | 6.40; 5.50; 5.17 | 5.72; 5.63; 5.33 |
| Delete, s | NFS | 2.90; 2.42; 2.40 | 2.54; 2.42; 2.22 |
| | S3 | 3.88; 2.60; 2.66 | 2.81; 2.89; 2.59 |
| | Mounts | 13.96; 12.21; 11.11 | 12.44; 12.60; 11.95 |

## Not measured

Projects, mapped files, `dir-cache`, Linux's NFS client, the new default of `trust-clock`, and rebuilds with direct reads.
