# Samples beside a save, through a mount

*2027-01-10. In force.* Once a mount has four streams, each writer may be only two blocks ahead of the network. `internal/mount/writebehind/pacing.go` has the rule.

## The problem

[On 128 machines](../runs/the-tail-at-the-whole-size.md), the samples' p99 during a save was 2.7 to 3.9 s through mounts, and 0.3 s over NFS. The first round was always the worst.

## The trace

[A trace](samples-beside-a-save.patch) summed up, for each second, the benchmark's system calls, the kernel's requests, the mounts' calls, and every wait between those.
24 client machines of four cores had eight mounts each. These are two rounds of one job, before the change.

| | Round 1 | Round 2 |
|---|---|---|
| Stall, s; the limit is 6.9 | 17.6 | 14.0 |
| Samples' p99, s | 4.2 | 1.1 |
| A sample's mean wait for a free reader, ms | 515 | 43 |
| ...and its own mean time | 166 | 131 |
| ...of which its LOOKUP and READ took | 100 | 91 |
| **Copying into write-behind, s, in all the mounts** | **1,072** | **107** |
| A small file's mean time, ms | 216 | 205 |
| ...of which DIRS, CREATE and WRITE took | 211 | 199 |

**The mounts copied nearly the whole checkpoint in its first seconds, and in the first round into memory that had never been touched.** Those virtual machines are slow to supply it, and each machine wanted 2 GB.
One of them made 12 samples in two seconds, where 333 were due. The benchmark charges a sample from when it was due, so the backlog then made the p99.
In the second round the memory was there, but the same burst still took the cores for two seconds.

Writers were meant to be held back once an answer was late. That never took effect: their shards were copied before any answer could be.

**Wrong guesses,** each ruled out by the trace of the first round:

| | |
|---|---|
| Samples queue behind writes on a connection | Their calls took about 50 ms each, and writes 280 |
| Small files wait for write-behind's memory | None for as long as 20 ms |
| Creates wait for the directory's lock | A small file's time is that of its three calls |
| New connections | There were 14,450, which added 4 ms to the mean sample |
| Sharing a DIRS makes threads wait for the one before | It added 3 ms |
| The looks at the caller | 0.1 ms each |

## The options

These are from 8 enclosures behind links of 24 MB/s, with four mounts and the load on two cores. Each figure is one run, on a busy machine.

    test/shaped/run.py --enclosures 8 --frontends 4 --link 24 --protocol mount --load-cores 2-3 --frontend-cores 0-1 --enclosure-cores 0-1 SHOAL -- --size 1GiB \
        --writers 42 --small-files 8 --readers 42 --sample-rate 84 --stream-rate 5MiB --files 500 --shards 2 --shard-size 16MiB --rounds 1

| Samples' p99 in the save, ms | As above | With four busy loops on those cores, and no huge pages |
|---|---|---|
| NFS calls | 134 | 356 |
| Before | 1,679, 334, 257 | 758, 1,204 |
| One thread faults fresh buffers in, by a system call that frees its processor | 410 | |
| ...and rests for as long after each | 287 | |
| Two unsent blocks for every file | 185 | |
| ...with that thread too | 147 | |
| Two, once a mount has four streams, counted below each write | 203 | 496, 492, 565 |
| ...one, and a COMMIT after 1 s in place of 2 | | 573 |
| **Two, counted behind the last block that was sent** | | 496, 463 |
| ...with `--memory 128MiB` | | 358, 338 |

The first run met memory that the host had yet to supply, at 20 ms for a MiB. The later ones did not, and that could not be arranged again. The stall was 8.3 to 8.9 s in all of them.

A lone stream keeps its run-ahead, which covers the pauses of its front-end. In a crowd, the other streams do that. On 32 quiet cores, eight ranks wrote at a median of 1,808 MB/s, against 1,620 before, and the ranges overlap.
[An earlier trial](cost-of-a-request.md#the-options) of eight unsent blocks had shown nothing, with shards of only nine.

Only blocks that wait in a row behind one that was sent are counted. A thread that is held back keeps the kernel's lock of its file, and so would keep out the thread that could fill a gap.

## At the whole size

**The first form gained little there, and the samples' p99 nothing.** It ran on another 128 machines, in one job before the job without it. Each had two rounds, and fresh mounts.

| First round; second | Without | With |
|---|---|---|
| Copying into write-behind, s | 910; 81 | 747; 24 |
| Samples' waits for a reader, in all, s | 63,000; 175,000 | 45,000; 3,000 |
| Samples' p99, s; 0.3 over NFS | The job passed its deadline before it printed that | 4.8; 1.4 |
| Stall, s; 11.2 over NFS | 36.7; 33.6 | 20.2; 17.0 |

The stalls and the waits say little. In the job without it, one client machine was far more starved than in the other, and the other 23 had saved their shards within 14 s of the first round's start.

On a starved machine the files still ran about seven blocks ahead. The likely cause is that a write which came out of order was not held back, as it now is. That form has not run on many machines.

## What stands in the way

- **Fresh memory.** A block is kept until its COMMIT, which may take 3 s, so each of ten files in a mount still needs about ten. A smaller `--memory` bounds that. A machine with one mount touches an eighth of what these did, and only in its first save.
- **A client machine that is short of CPU.** The last writers were on three whose hosts withheld 40 to 55%. A sample takes twelve of the kernel's requests. There that cost about 3 ms in the mount and 1.5 in the benchmark, trace included, or three quarters of a core of the two that were left.
  The profile is flat: answers 13%, Go's poller 14%, calls 11%, looks at the caller 6%. Only [a cache in the kernel](one-question-for-a-path.md) removes requests, so a corpus is best mounted with `ro` and `cache`.
- **A small file takes three calls,** where NFS takes two. The third confirms its path, and took 35 ms of 205. On those slow machines each call took 60 to 130 ms, and eight files in series 2 to 3 s.
