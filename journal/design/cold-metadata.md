# Cold metadata

2027-01-08. In use. While reads of Fast keep missing the page cache, a drive sends them to its disk in batches, with direct I/O. A cell is still read from all three members.

## The problem

Among 40 billion files, about half of all lookups miss every cache. One reads three pages in turn, each on three drives.
Each miss took a goroutine, a blocked thread, a page of the cache, and a notice of its own to the disk.

## In the enclosure

The floor is a C program that reads 4 KiB at a time from a virtual disk. These are its µs of CPU for a read, in two runs.

| Reads at once | 4 | 32 |
|---|---|---|
| Started by `RWF_NOWAIT`, through the page cache | 16.8, 13.5 | 9.2, 9.3 |
| Direct, with one `io_submit` | 11.0, 11.0 | 4.7, 5.0 |

| Option | Verdict |
|---|---|
| [Convoys](cold-metadata-convoys.patch): each miss starts its own read, and one thread waits for many | The simplest, and I expected it to be enough. On four busy cores it gave 5,727 and 5,280 lookups a second, against b52cb85's 4,230 and 5,169. Starting the reads still took a fifth of all CPU |
| **Batches of direct reads** | Chosen. One miss in 32 still goes through the page cache, so that a popular page gets there. Writes always do |
| `io_uring` | Not built. Containers usually forbid it |

`scripts/cold.sh` ran 3 front-ends over 4 enclosures on 32 quiet cores and one virtual disk, the builds in turn. The new build had other work in it too; main without the batches was not timed.

| | Lookups a second | p99, ms |
|---|---|---|
| b52cb85 | 4,902; 5,330; 5,170 | 210, 185, 204 |
| Batches | 12,297; 12,658; 13,281 | 80, 98, 81 |
| ...with the page cache left warm | 30,843; 30,578; 28,547 | 59, 65, 90 |

On four cores of a busy machine, whose disk others were using, no gain showed through the noise: 4,807 and 3,449 (profiled), against 2,164 and 5,386. Convoys were not run on the quiet cores.

**The price.** A page may be read from the disk some tens of times before it is cached. While a drive has misses, each read that passes its memo costs one more system call.

## Fewer drives for a read, and fewer Ops for a swap

None of these was built. The figures are arithmetic.

| Option | Would save | Why not |
|---|---|---|
| Read two members | A third | The version may not be complete. And a session with an old map may be asking the two members that have been replaced |
| Mark versions as complete, and ask the third member only for its epoch | A third of the disk's reads, and no message | It needs a feature, and a write for each page or a record of scrubs in the map |
| Keep every header in the enclosure's memory | Two thirds of the disk's reads | About 6 GB an enclosure at the planned size, and something must fill it. It changes no protocol, so it is the next thing to try |
| Before a swap, read only the two later members, and let the first member's swap confirm the version | Under one Op of a small file's 17 | When the first member is ahead, it costs a trip |
| Swap from the first member's version, complete or not | About 2.5 of 17 | `weigh` and `outbid` rely on an update starting from a complete version. It needs a feature, and new rules for both |

## Trials with enclosures killed

Two front-ends and ten enclosures of one drive each ran on a real disk. Eight boto3 clients overwrote keys with 10 bytes to 300 kB, and compared each GET with the last PUT. `shoal bench metadata --writes 0.3` ran beside them. Enclosures were killed one at a time, and restarted after 3 s. After the load, two were killed at once, and every key was read.

| Drives' pages dropped from the cache | Enclosures with an AIO context | Kills | Right GETs under load | Right keys with two gone | The benchmark's answers | fsck |
|---|---|---|---|---|---|---|
| Never | 0 of 10 | 3 | 2,801 of 2,801 | 1,077 of 1,077 | All right | Clean |
| Every 20 ms | 10 of 10 | 6 | 4,022 of 4,022 | 1,162 of 1,162 | All right | Clean, after a restart of the cluster |

Only the second trial is known to have read in batches. It did not count how often a write overlapped a batch. A read asks three members, so one member's old page could have gone unseen.

The second trial also cloned two ranges of a 260 MiB object, one of them a byte past a chunk's edge at each end. A mount then truncated the source to nothing. Both clones read right 80 s later. fsck counted 1,034 old versions, which fits the inode and the 1,033 pinned chunks of 1,040.
