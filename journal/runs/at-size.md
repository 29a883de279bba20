# At size, on separate machines

2027-01-09. Two questions that 32 cores cannot answer, written before the machines were borrowed:

1. With 80 front-ends over 24 enclosures, what share of the bare network does the worst checkpoint get, and what is the read p99, with no fault and with a slow enclosure? The gate is 60%, and the aim 80%.
2. With cores of their own, do files a second in one directory, the metadata mix and small overwrites grow from 20 front-ends to 80, with enclosures in proportion?
   The gate is 85% of the growth of the bare network's calls, and twice b52cb85's files on the same machines. The aim is 60,000.

The write path has changed, so the power is also cut under load.

## The plan

8 machines with three enclosures each and 16 with five front-ends each, of 8 cores, and 16 clients of 4. The small cluster uses a quarter of each kind.
The final build and b52cb85 take turns, three times each, on a new cluster each time. Overlapping ranges are undecided.
The checkpoint is that of [the runs which set the gate](crowd-on-machines.md#measured-again-and-missed), with three rounds:

    bench train --size 24GiB --writers 2000 --small-files 8 --rounds 3

## The ceilings of one node

c12548a0, on one machine with 32 virtual cores, and drives in memory. Each cell has three runs.

    scripts/scaling.sh --frontends 1 --cores 8 --enclosures '' --seconds 2

| One front-end on 8 cores, over 4 enclosures | NFS | S3 |
|---|---|---|
| Shards, MB/s | 5,864; 5,613; 5,970 | 6,064; 7,045; 7,042 |
| Samples of 150 KB, MB/s | 2,844; 2,717; 2,723 | 2,183; 2,643; 2,526 |
| A checkpoint of 4 GiB, MB/s | 1,431; 2,843; 2,889 | 1,226; 2,748; 2,064 |
| The metadata mix, a second | 79,082; 74,716; 85,136 | 46,128; 43,670; 44,559 |
| Files a second in one directory | 38,804; 37,430; 41,200 | 23,509; 25,124; 23,481 |

Its cores were 81% to 89% busy in the reads and the mix. In the first run's checkpoints they were half idle, and the enclosures' were busier than in the others; we did not find out why.

    taskset -c 16-31 go run ./test/flood -shoal bin/shoal -cores 0-15 -duration 1.5s

| One enclosure and its servers on 16 cores | GB/s | CPU-seconds for a GB, median |
|---|---|---|
| Reads that are not cached | 14.8; 14.8; 15.0 | 0.95 |
| ...that are | 20.4; 23.4; 25.1 | 0.55 |
| Cached samples | 13.9; 16.9; 17.4 | 0.82 |
| Writes | 10.6; 10.7; 11.2 | 1.40 |
