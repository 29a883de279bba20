# Eighty front-ends on separate machines

*2027-01-05. In use.* A front-end reads only a few uploads at once. It also holds its large writes back while the network has a queue.

**Commits.** The winner is in 6c8090a. The runs below name c5f13f2 and 23fc1e4, which were combined into it and are not in the history. Nor are the losing variants.
The nearest earlier code is 0f42d24.

With these rules, five checkpoints in a row each reached more than half of the network's ceiling, over NFS and over S3, with BBR as the clients' congestion control.
The margin is thin, and [depends on the receive buffers](#receive-buffers).

## The setting

32 virtual machines: 8 with three enclosures each, 16 with five front-ends each, and 8 for clients. They have 8, 8 and 4 cores, and their
traffic goes through tunnels on those same cores, with packets of 60,000 bytes and round trips of 2 to 3 ms. The ceiling is plain TCP from every
front-end's machine into every enclosure's, 1 MiB to a call. A checkpoint can use 22 parts in 24 of that, since the rest is parity.

    shoal bench train --clients 8 --client-index $i --run-id NAME --size 24GiB --writers 2000 --small-files 8 --rounds 5

Each row is one run. The rows from before are of c5f13f2, or of that with fixes to stamps and cells. They were on other machines than those from after,
and machines differ: some lost up to 40% of their processors' time to neighbours. *Tight* and *safe* buffers are two ways of sizing the receive buffers, which are [explained below](#receive-buffers).

| | Ceiling, GB/s | Stalls for 26 GB, s | Worst round's share of the ceiling | Restore, median | Reads meanwhile: p50, p99 | Failovers | Sent again |
|---|---|---|---|---|---|---|---|
| Before, NFS | 3.9 | 10.2, 10.6, 11.4, 11.2, 10.7 | 58% | 13.7 s | 2.7 s, 5.9 s | 2,600 | 44 |
| Before, S3 | 3.9 | 16.7, 18.2, 28.2, 25.5, 24.9 | 24% | 12.7 s | p99 7.4 s | | 132 |
| Before, S3, CUBIC on all machines | 4.7 | 11.8, 11.6, 9.3, 11.2, 9.8 | 47% | 7.0 s | | | |
| After, tight buffers, NFS | 3.7 | 12.3, 12.0, 11.6, 12.5, 10.5 | 57% | 9.9 s | 0.44 s, 3.8 s | 35 | 5 |
| After, tight buffers, S3 | 3.7 | 11.6, 12.4, 12.7, 12.7, 13.5 | 52% | 11.1 s | 0.10 s, 4.0 s | 40 | 176 |
| Safe buffers, S3 | 3.9 | 13.2, 19.8, 12.3, 14.0, 14.7 | 34% | 12.2 s | 1.3 s, 6.0 s | 44 | 610 |
| **Safe buffers and half the windows (23fc1e4), S3** | 3.76 | 11.8, 11.7, 12.0, 11.9, 12.8 | **54%** | 11.0 s | 0.48 s, 4.8 s | 49 | 14 |
| **The same, NFS** | 3.76 | 12.6, 12.9, 12.8, 11.7, 11.6 | **54%** | 11.5 s | 0.78 s, 4.2 s | | 37 |

At 0f42d24, on 134 machines with a similar ceiling, the first such checkpoint took 30 s and the second failed.

Reads are issued at a fixed rate by 32 readers, and timed from when they were due. So once a read takes over 160 ms, a backlog forms, and counts too.

## What was wrong

Over S3, nine shards in ten were stored within 8 to 10 s, and a few parts set the stall.

- **BBR mistook congestion for a rate limiter (a policer).** `ss -ti` showed stragglers that had lost 20 to 30% of their packets early on. They then paced themselves at 2 to 6 Mbit/s, with a
  gain fixed at 1, while each packet was delivered at hundreds of Mbit/s. That matches BBR's mode for policed links, which lasts 48 round trips, and a round trip is one packet at that pace.
- **The loss came from reading all uploads at once.** Uploads took turns to be read, but one gave up its turn if a block took 20 ms to arrive. On loopback no block takes that long, and here nearly all do. So the limit on uploads let everybody in.
  Connections also kept receive windows of up to 12 MB from one upload to the next, and so could send a whole part without being let in.
- **All writes in flight gather before the slowest enclosure.** From a front-end, the median round trip over all enclosures' machines was 2 to 5 ms. To the worst of them it was 200 to 850 ms.
- **Front-ends failed over needlessly.** They gave up the path through one server if it was silent for 400 ms while anything came from the other. But behind such a queue, what came had been sent long before.

## What was done

| Where | Rule |
|---|---|
| `fs/admit/gate.go` | Three uploads are read at once, or one for each 20 MB/s that the front-end stores. Each keeps its place for 8 MiB, or until its client has kept it waiting for 320 ms. Access keys take turns. NFS and S3 then share one limit, the *gate*, on the bytes in flight to the drives |
| `flow/window.go` | Clients' connections share 4 MiB of receive window. None gets less than 120 KiB, or than 64 MiB/s needs at its round trip |
| `fabric/tcp/window.go` | Each link has a window for large writes, which grows while the kernel sees less than 20 ms of queue. Beyond that it shrinks to one write, and the link rests between writes |
| `fabric/tcp/watch.go` | A silent path is given up only once the other has answered four pings in turn |
| `fabric/congestion` | Our own ends of connections use CUBIC where the system's choice is BBR, and resend after 20 or 50 ms rather than 200 |

## Receive buffers

The runs with *tight buffers* set each buffer to the connection's share of the window, even if the kernel had already offered the sender more. The kernel then mostly grows the buffer again rather than drop bytes.
But it does not always: it dropped them once in 2,800 such cases on the small cluster. Bytes that are resent to a paused front-end [cannot be dated](../design/dating-requests.md), so tight buffers had to go.

With *safe buffers*, the window is clamped instead, and the buffer is cut only to twice what it holds and has offered. So a waiting upload can send at least twice as much before it is let in.

That is the likely reason why the first run with safe buffers was worse: a client resent 21,700 packets in five rounds, against 4,900 in three with tight buffers. Halving the windows
brought the stalls back to what they had been with tight buffers. That is one run, on other machines again, so luck is not ruled out.

## What else was tried

These are S3 unless marked, one run each. *Small* is a quarter of the machines, with 20 front-ends, 500 writers and 6.5 GB, and a ceiling of 1.4 GB/s.
It loses far more packets, since its connections share fewer tunnels. Before any change its stalls were 17.4 and 26.6 s, and its restores 57 and 31 s.

| | Where | Stalls, s | What it showed |
|---|---|---|---|
| Receive buffers locked at 128 KiB; CUBIC on our ends | small | 28.4, 16.7 | Restores fell to 8 s. Uploads were still all read at once |
| Buffers locked at 256 KiB, and turns that wait 1 s for a block | small | 13.9, 14.9 | No stragglers, but the drives idled: turns were held for blocks that had not come |
| The gate to the drives narrowed from 16 MiB to 2, NFS | small | 9.6, 8.2 | Each stripe held little data. The enclosures took 230 MB/s from a machine at 79% of their CPU, against 370 at 50% |
| A gate for uploads, and buffers locked at 512 KiB | small | 10.9, 30.5 | The kernel dropped packets that fitted the window but not the buffer, and their senders backed off for 4 s at a time |
| Uploads admitted as in the final design, and one fixed window shared by all links | small | 8.4, 7.5, 18.0 | Two connections still fell into BBR's slow mode |
| One adaptive window for all links | ceiling 4.0 | 16.1, 12.5, 17.1 | Seven machines in eight showed no queue, so the window stayed near 4 MiB |
| The same, fixed at 100 MB; 1.5 MB; 0.7 MB | ceiling 4.0 | 11.8; 9.9; 13.1 | The reads' p99 was 5.8, 4.9 and 1.9 s. The smallest starved the front-ends of one slow machine |
| The final design, without the rule of four pings | ceiling 3.9 | 12.3, 11.0, 13.2 | 580 failovers |
| The same with six uploads at once: with rests between writes; without them | ceiling 3.9 | 11.6; 21.0 | Round trips from clients rose to 90 ms and more. Without rests, those to the worst enclosure doubled |

**Wrong guesses.**

- That requests were stuck in a front-end. Its log of slow requests had only bodies that arrived slowly.
- That stop-and-go reading made BBR collapse. Connections that had waited for 9 s at a closed window resumed at full speed. It takes loss.
- That the gate's least width, 16 MiB, should follow bandwidth and delay. But 16 MiB is only three stripes, and with fewer bytes each stripe holds too little. The window belongs on the links to the enclosures, where one stripe is many writes.
- That NFS connections were reset for stalling. In the two runs with tight buffers, only one was. In another 23 cases, the kernel's count shows a connection that timed out, most likely because three keep-alives in a row were lost.

On one machine, with 3 cores and drives in memory, `--size 1GiB --writers 500` stalled for 1.81 to 2.02 s before and 1.83 to 1.99 s after over NFS,
and for 2.36 to 2.52 s and 2.31 to 2.45 s over S3. Those are six rounds each.

## Measured again, and missed

After the write path had changed, the command above was run on two more sets of machines, with drives of 3 GiB on their disks. The worst rounds reached
40% to 43% of the ceiling: [the figures](eighty-front-ends.md#on-separate-machines). The ceiling was three TCP streams from each front-end's machine to each enclosure's,
1 MiB to a call, for 8 s. That program is not in the repository.

Our first guess was that the new code was slower, but 418668d reached 37% on the same machines. Our second was that the hosts were to blame, since they
withheld up to half of the CPU time. A fresh set had a higher ceiling, and missed by as much. The cause is not known.

## Open

- **The margin over half of the ceiling is four percentage points,** and NFS is about a second slower than before the write windows. Front-ends store at over 80% of the ceiling for 8 s.
  The rest of the stall is the start, the front-ends of the slowest machine, and each writer's small files.
- **Reads still wait for seconds** in a checkpoint's worst moments, and through a restore, where their p99 is 7 to 8 s. Large reads have no window.
- **The last uploads wait out the whole checkpoint,** in any order. Beyond the benchmark's time-out of 10 s they are sent again, having cost little.
- **A front-end cannot keep its clients' BBR out of its slow mode,** only make the loss rare. Where the clients' own links are the bottleneck, it admits more and more uploads.
- **A route that becomes 20 ms longer looks like a queue,** until the kernel forgets the connection's shortest round trip, after five minutes. Large writes are slow meanwhile.
