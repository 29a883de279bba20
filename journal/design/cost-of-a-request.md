# What a request of the kernel's costs the mount

*2027-01-10. In force.* The mount reads `/dev/fuse` from Go's poller, uses one processor until it keeps that busy, and stays awake for a lone program's next request.

## The problem

At 80 over 24 on 32 cores, 64 mounts stalled for 7.2 s where NFS calls took 2.6, and their samples' p99 was 3.8 s. On 128 machines, eight mounts took 54 s of CPU for a round, three fifths of it in the kernel.

`perf record -g` of eight mounts, with 20 front-ends, 6 enclosures and 250 writers on four cores, showed where that went. Two rounds took the mounts 37 s.

| Share of the mounts' CPU | Before | After |
|---|---|---|
| Go's monitor thread, which wakes every 20 µs | 10.6% | 2.5% |
| Go's scheduler, with its futexes and its poller | 8.4% | 6.7% |
| Faults of fresh memory, most for write-behind | 9% | 2% |
| Reading `/proc/PID/status`, for each thread of each open file | 4.6% | about 1.5% |
| Looks at the caller's system call and path | 7% | 10% |
| Reading requests, with the copy of their bytes | 7% | 7% |
| Answers, with their copies and wake-ups | 8% | 15% |
| Switches between threads, for about 330,000 requests | 950,000 | 260,000 |

The second profile was of a mount under `SCHED_BATCH`, with under half of the first one's time. **The copies of the bytes were not the cost,** as we had thought. The switches were, and they slowed every other process too.

| For a file two directories deep, from one thread | Create, write, `fsync` | Open, `fstat`, read | `unlink` |
|---|---|---|---|
| The kernel's requests | 14 | 12 | 9 |
| The mount's system calls: before; now | 111; 111 | 79; 99 | 59; 74 |
| Its switches | 51; 27 | 35; 21 | 27; 17 |
| Its CPU, ms, on a busy machine | 2.4; 1.8 | 1.8; 1.0 | 1.2; 0.8 |

That is without the poll below. The floor is two system calls for each request, and two for each call to the cluster: about 34, 30 and 22. Each check of a directory takes two more, for the look at its caller.
A MiB is copied three times on its way out: into the mount, into write-behind and into the socket. It is copied twice on its way in.

## The options

| Option | |
|---|---|
| Fewer requests | Only a cache in the kernel removes them, and [that is not exact](one-question-for-a-path.md). `FOPEN_NOFLUSH` would keep a close from releasing locks |
| `GOMAXPROCS=1`, with go-fuse's loop | 27 s for 37. But a thread that sleeps in a read then holds the only processor, until the monitor takes it |
| go-fuse's `ProtocolServer` behind a loop of ours | It copies a READ's bytes once more, and has no notices |
| **A loop of ours in Go's poller** | Chosen: package `device`. The review of 25d8cf4e gained nothing by that, but here it is most of the gain |
| **One processor until that is busy, and then four for each core in use** | Chosen: package `processors`. A fixed small number would cap the rate of eight ranks. A system call that waits for the mount itself first takes them all back |
| **A timer slack of 1 ms for the monitor alone** | Chosen. For every thread it would also stretch the mount's own short sleeps |
| `SCHED_BATCH`, as crowded nodes have | See below. Beside programs that compute, a `stat` took 4.1 ms for 1.0. A training machine is full of those |
| **One record of a process for all its threads and files** | Chosen. `tgkill` with no signal tells whether a thread belongs to one that was seen in the last 250 ms |
| **`MADV_FREE` for idle buffers, and one arena for reads and writes** | Chosen. A fresh GB cost 2 s on this virtual machine, and each checkpoint paid that again |
| **A request's context and timer only once it waits** | Chosen. They were 3% |
| **A look at the thread before `/proc/PID/stat`** | Chosen. For that file the kernel visits every thread, and a slow request reads it twice a second. It was 5% at the whole size |
| Hold a writer to eight unsent blocks from its first, and not only once an answer is late | The samples' p99 was 758 ms for 860, which is within the noise. Not kept |

## At the whole size

80 front-ends over 24 enclosures, 64 mounts and 2,000 writers of 4 GiB on 32 cores. Each row is one run of two rounds, in this order, **on one cluster that kept its last checkpoints.**
Late second rounds were slow, perhaps for that, and NFS calls were slower than in earlier runs. So only the CPU and the restores say much.

| | Stalls, s | Restore | Delete | Samples' p99 in a save | Mounts' CPU, s |
|---|---|---|---|---|---|
| NFS calls, on fresh drives | 6.0, 4.4 | 2.6 | 2.5 | 3.3 | |
| The new mount | 7.6, 8.1 | 4.0 | 3.7 | 4.4 | 210 |
| NFS calls | 2.9, 5.1 | 2.1 | 3.3 | 1.9 | |
| The new mount under `SCHED_BATCH` | 8.0, 7.4 | 4.0 | 3.6 | 5.8 | 205 |
| Before | 10.3, 20.9 | 6.0 | 4.9 | 10.2 | 521 |
| The new mount with all 32 processors | 6.4, 7.4 | 4.3 | 3.7 | 4.4 | 253 |
| ...with a first ping after 350 ms, not 100 | 5.4, 12.8 | 3.9 | 3.7 | 3.1 | 192 |
| The new mount, under `perf` | 6.1, 11.2 | 4.0 | 3.9 | 3.4 | 197 |

That build had neither the poll below nor the look at the thread, and grew to only 1.7 processors for each core in use. **Its lone streams were 5 to 12% slower:** a reader had 1,188 and 1,170 MB/s for 1,301 and 1,325,
and eight writers 2,248 and 2,072 for 2,340 and 2,631. So a busy mount now gets more processors. [That has cured it](#large-transfers-beside-programs-that-compute), as far as can be told.

**Wrong guess:** that the later ping would be free. The mounts gave up 20 healthy front-ends, against 0 to 3. **Nor did `SCHED_BATCH` gain anything here,** although it seemed to on four cores.

## What stands in the way

- **The kernel's requests.** The profile is now flat. Its largest items are the wake-ups of callers, and of the mount, which a virtual machine makes dear. The mounts still take about two fifths of what the nodes take for the saves and restores.
- **The calls.** For each two rounds the mounts made 49,000 DIRS and 10,000 GETATTRs that NFS clients do not, and the nodes took half as much CPU again for a GB.
- **Verdicts of slowness.** Under this even overload the mounts called a front-end slow 500 to 1,900 times in a run. Each sends a lane's names elsewhere for a while. The runs with most had the slowest rounds, but which is the cause was not found.
- **A crowd's unlink** takes about 20 requests. [On 128 machines](../runs/the-tail-at-the-whole-size.md), from one client with four cores, the delete fell from 13.4 s to 9.7, against 5.2 over NFS. The mounts took half the CPU there.
- **`ceph-fuse`.** In one run each of the review's script on four busy cores, the mount had 0.9 of its rate for `stat`, 1.0 for reads, 1.1 for unlinks, and 0.5 for creates, or 0.7 with eight at once. Before, it had 0.8, 0.75, 0.65, 0.4 and 0.6.

## A lone program

Median µs of 400 calls by Python, four directories deep, with the mounts taking turns against one cluster on a busy machine.

| | `stat` | Read | `stat`, beside programs that fill the cores | Read, beside those |
|---|---|---|---|---|
| Before | 1,593 | 3,984 | 1,387 | 3,426 |
| The new loop | 1,470 | 4,069 | 1,104 | 2,790 |
| ...which polls for 50 µs after a lone request | 1,147 | 3,685 | 983 | 2,200 |
| ...under `SCHED_BATCH` | 1,486, with no poll | 3,996 | 4,124 | 11,994 |

The last two columns are of 100 calls, at another time. That poll replaces the one for [a stream's reads](mount-transfers.md#lending-read-ahead-to-the-kernel).

## The poll reads the request itself

One thread that read 4 KiB at a time was [24% slower than on 25d8cf4e](../runs/in-turn-on-32-cores.md). The polling worker only looked for a request, and then queued behind the one that was waiting in Go's poller. With several processors, that one is on another thread.

These are medians of nine runs on 32 quiet cores, with their ranges, in MB/s. The last four rows took turns against one cluster.

| 4 KiB at a time | Reading 2 MiB | ...8 MiB | Writing 8 MiB |
|---|---|---|---|
| 25d8cf4e | 38 (29-44) | 51 (28-56) | 51 (30-61) |
| Before | 28 (24-32) | 35 (30-42) | 39 (33-44) |
| With no poll | 33 (25-57) | 31 (27-36) | 36 (29-57) |
| **The worker reads the request** | 34 (31-40) | 40 (36-44) | 49 (42-56) |
| ...and the mount has one processor | 41 (31-50) | 50 (42-54) | 61 (48-74) |

So it gains a seventh to a quarter, and **reads are still a tenth to a fifth slower than 25d8cf4e's.** One processor would close that gap. The mount takes more after large transfers, and probably also because its poll counts as work.
To tell one busy thread from several would need another rule, which must not cost a stream its read-ahead. It was not built. The rate of `stat` did not change beyond the noise.

## Large transfers beside programs that compute

`scripts/mount-speed.py`, with write-behind, before this change and after it, in turns on 32 cores. MB/s; the host was noisy.
The last two columns have the mount, the programs and 16 busy loops on eight cores, and the cluster on the others.

| | Idle: before | After | Beside the loops: before | After |
|---|---|---|---|---|
| One writer | 883 to 950 | 881 to 1,271 | 531 to 865 | 547 to 844 |
| One reader | 965 to 1,047 | 922 to 1,218 | 443 to 1,041 | 335 to 917 |
| Eight writers | 2,119 to 2,415 | 1,626 to 2,436 | 938 to 1,412 | 516 to 1,113 |
| Eight readers | 3,555 to 4,581 | 3,909 to 5,574 | 1,964 to 2,213 | 1,165 to 1,864 |

So an idle machine has lost nothing that shows, but beside the loops the medians of eight ranks fell by a third and a quarter. A thread there gets about a third of a core, and the mount grew only from 0.6.
During large transfers it now grows from a quarter. What that gains was not measured.

## Where a sample waits

Not in the kernel's background queue: its requests never enter that. Nor behind the mount's own writes, which have other connections. Where links are the limit it is as quick as an NFS call, and it falls behind as cores grow short. So I take it to wait for a core, at each of its twelve requests,
and the benchmark's readers then fall behind their schedule. [A later trace](samples-beside-a-save.md) found what took the cores. 25d8cf4e's were probably quicker because its writers slept on their directory's lock, and left the cores idle.

Eight front-ends behind shaped links, four mounts and 64 writers of 600 MiB in all. Each figure is one run, on a busy machine.

| The samples' p99 in a save, ms | NFS calls | Before | Now |
|---|---|---|---|
| Links of 15 MB/s, and four cores for everything | 946 | 1,081 | |
| Links of 25 MB/s, and one core for the load and the mounts | 528 | 938 | 696 |

    test/shaped/run.py --enclosures 8 --frontends 8 --drive-size 2GiB --frontend-link 25 --load-cores 3 --frontend-cores 0-2 --enclosure-cores 0-2 --protocol mount SHOAL \
        -- --size 600MiB --writers 64 --small-files 8 --rounds 1 --readers 96 --sample-rate 60 --stream-rate 0 --files 300 --shards 1 --interval 1s
