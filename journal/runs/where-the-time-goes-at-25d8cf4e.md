# Where the time goes at the whole size: the review of 25d8cf4e

*2027-01-10.* On 128 machines a checkpoint stalled for **2 to 7 times the limit.** The machines were idle for half to two thirds of the time.
They waited for whichever enclosure was slowest, since every stripe has a strip on each. So the cure is in how they coordinate, and not in less work.

**The question** was how the main job runs when each node has a machine, which 32 shared cores cannot tell.

## The set-up

| | |
|---|---|
| Machines | Virtual: 80 front-ends of 4 cores, 24 enclosures of 8 with drives on disk, and 24 of 4 for the clients |
| Network | Tunnels that run on the same cores, and ignore DSCP |
| Hosts | They withheld about a sixth of an enclosure's CPU time, and up to 68% from the worst. Which machines suffered changed by the minute. A lab's own hardware is kinder |
| Job | `shoal bench train --size 48GiB --writers 2000 --small-files 8 --readers 2000 --sample-rate 4000 --stream-rate 256MiB --files 20000 --shards 48` |
| Scale | 51.8 GB in 18,000 files, or 1.7% of the real checkpoint. The corpus was mostly in memory. Every answer was right |

## The limit

A bare relay ran on the same machines. Its clients send to relays, and those to the idlest sinks, with no disks, checksums or parity.
Beside 4,000 samples a second it moved 6.6 GB/s, and it made 94,000 files a second. **So a save's limit is 8.0 s:** 7.8 for the bytes, and 0.2 for the files.
A restore's is 7.2 s, from 8.1 GB/s less the corpus's reads.

The relay's clients can send less to a slow relay, and Shoal's cannot. The slowest relay took 58 MB/s, at which its share would need about 12 s.

## The save

Times are seconds from the first create. The long tail is from the 90% to the last.

| Run | Stall | Of the limit | Writers: half, 90%, last | Front-ends: half, 90%, last | Why the last were last |
|---|---|---|---|---|---|
| NFS 1 | 29.1 | 3.6 | 16.0, 26.3, 28.6 | 20.7, 27.1, 28.6 | Waiting for others: one slow enclosure |
| NFS 2 | 16.3 | 2.0 | 10.8, 12.0, 15.8 | 11.7, 12.3, 15.8 | A slower machine: a front-end, with 50% withheld |
| NFS 3 | 25.8 | 3.2 | 19.2, 22.4, 25.1 | 21.4, 23.8, 25.1 | Waiting for two slow enclosures, and 23 changes of the map |
| S3 1 | 39.6 | 5.0 | 19.9, 22.8, 37.9 | 23.6, 29.7, 37.9 | A slow front-end, and more work: time-outs sent 23% of the bytes twice |
| S3 2 | 24.8 | 3.1 | 12.9, 16.5, 24.5 | 18.2, 22.9, 24.5 | A slow front-end |
| 192 mounts | 34.5 | 4.3 | 18.2, 21.1, 33.4 | | A slow client machine. The small files ended 5 to 11 s after the shards |
| NFS, with the judge of slow enclosures off | 21.3; 23.4; 24.3 | 2.7 to 3.0 | 12.6, 16.9, 23.0 in the second | 13.9, 17.7, 23.0 | Slow front-ends |
| NFS, on a second set of machines | 57.8; the next was cut off | 7.2 | 28.9, 42.0, 56.5 | | Not traced |

### Up to the 90%

These are shares of all cores' time in NFS 1 to 3, from `/proc/stat` and the processes' own counters.

| | Computing in Shoal | In the kernel, for Shoal | Sending: tunnels, and the rest | Waiting for disk | Idle | Withheld |
|---|---|---|---|---|---|---|
| Enclosures | 3-4% | 10-13% | 14-18% | 2-4% | **45-52%** | 16-17% |
| Front-ends | 4-5% | 4-5% | 12-17% | 0 | **64-71%** | 9% |
| Clients | 3-4% | 4-5% | 13-18% | 0 | **63-71%** | 9-10% |

| What requests waited for, by the stacks of four front-ends | Share |
|---|---|
| A stripe's last strip | 48 to 70% |
| The gate, behind those | 12 to 31% |
| A page | most of the rest |
| Space | none |

NFS 1 shows the convoy. The cluster took 7 GB/s at first. Then one enclosure's round trip rose to 51 ms, and for ten seconds all 24 ran at its 50 MB/s, where each can take 300.

    GB/s into the enclosures, each second
    3.4 7.0 5.3 2.5 1.3 2.6 4.5 5.1 2.8 4.0 4.6 3.4 2.6 1.8 1.4 0.9 0.8 1.3 0.8 1.4 1.7 1.7 1.4 1.1 0.8 0.8 0.5 0.1 0.1

## The other phases

| | NFS | S3 | Mounts |
|---|---|---|---|
| Restore, s: 90% of the readers | 15.2; 8.0; 8.0 | 10.1; 10.4 | 13.2 |
| ...the last | 18.2; 9.9; 17.0 | 17.2; 22.9 | 20.0 |
| Delete by 16 clients, s | 6.6; 19.5 | 17.5 | |
| A sample during the save, ms: typical; slowest 1% | 59; 350 | 84; 741 | 1,516; 18,350 |
| ...the slowest 1% afterwards | 2,425 | 6,160 | 12,911 |

Half of the readers had ended after 14.2 s in the first restore over NFS, and 6.8 in the second. The tails were mostly slow client machines.
The first waited for an enclosure, and fetched 45% more than it served.

## Small requests

Each figure is one run of 4 to 6 s, with 2,000 writers, or 16,000 workers for lookups.

| Thousands a second | Shoal | Bare, with the same messages | Bare, with fewer |
|---|---|---|---|
| Files of 4 KiB in one directory, NFS | 12.2 (typical 110 ms, slowest 1% 680); 11.0; 10.6 | 50; 44 | One round a call: 94; 98. One call: 128; 147 |
| PUTs into one new directory | 1.7 (slowest 1% 7.3 s); 3.3 | | |
| Lookups; with 5% writes | 218 (typical 48 ms, slowest 1% 274); 210 | 264; 450 | Two answers of three: 651. One copy: 764; 802 |
| Samples of 150 KB | 27 | 45; 31 | From one drive: 50; 48 |

## What follows

- **Writes must leave out the slow enclosures.** Bare writes to all 24 got 2.7 to 5.1 GB/s, and to the idlest 20 got 6.6. A prototype of that stalled for 14.6 to 26.7 s,
  with 90% of its writers done in 10 to 12.
- **Then the tail is a few slow front-ends,** every time one whose host withheld 44 to 69%. Their clients must move.
- **The old cures did harm.** With no fault, the judge avoided an enclosure 15 times in 12 minutes, and the map went through about 500 epochs. Each avoidance copies 3 to 5% of
  all metadata. Front-ends began about 1,000 rests in each checkpoint. A front-end and an enclosure that were frozen for 15 s gave 24.6 s, which cannot be told from no fault.

**Wrong guesses.** Quorums would not help small writes: three answers of five made 94,000 files a second, and three of three 91,000 to 98,000.
More front-ends do not give more lookups, since the enclosures' packets are the limit: twenty bare relays made 502,000 a second, which is more than eighty did.
