# Sharing a front-end among jobs

**The problem.** A job's share of a front-end was its number of requests in flight. Beside 2,000 creators, a small checkpoint took up to 17 times as long.
It was not short of bandwidth. A rank takes about a dozen steps in series, and each waited behind the neighbour's 500 calls on that front-end.

All figures are from `scripts/neighbours.sh` over NFS: 4 front-ends and 8 enclosures on 5 cores, and a checkpoint of 256 MiB from 64 writers. Six such clusters ran side by side.
Each figure is the worst stall of three rounds, in seconds, from **one run**. Two like runs differed by up to half, so only large differences count.

| Beside | nobody | one client | lookups | creates | reads | overwrites | a checkpoint |
|---|---|---|---|---|---|---|---|
| No sharing | 0.55 | 0.63 | over 40 s in all | the same | the same | 2.99 | 2.46 |
| A window that grows after 20 ms of calm, from 4 MiB | 0.56 | 0.71 | 2.04 | 2.38 | 2.03 | 2.63 | 2.55 |
| ...after 50 ms, from 8 MiB | 0.56 | 0.63 | 2.28 | 2.18 | 1.90 | 2.11 | 2.96 |
| ...after 150 ms, and busy from 0.3 ms | 0.62 | 0.58 | 1.77 | 1.65 | 1.42 | 2.45 | 2.76 |
| After 100 ms; the modest job stretches it (a noisy host) | 0.64 | 1.04 | 2.68 | 1.78 | 2.06 | 3.20 | 3.98 |
| ...and every request takes at least 384 KiB of it | 0.65 | 0.72 | 1.70 | 1.57 | 1.61 | 1.83 | 2.17 |
| ...at least 1 MiB | 0.61 | 0.72 | 1.44 | 1.55 | 1.38 | 1.76 | 1.74 |
| ...384 KiB, of a window from 4 MiB | 0.61 | 0.69 | 1.46 | 1.59 | 1.15 | 1.86 | 1.87 |
| **...384 KiB of 8 MiB, and a request costs 128 KiB, not 64** | 0.62 | 0.69 | 1.26 | 1.56 | 1.73 | 1.71 | 3.05 |

Each machine's first run is left out: its memory was new, and the stall beside nobody was 1.4 to 1.6 s.

**The goal of 2.2 times is missed:** the chosen row has 2.0 to 2.8, and 4.9 in one round beside another checkpoint (its median was 2.8). There, sharing gained nothing sure.
A smaller window does a little better. But it also binds a checkpoint whose only neighbour is its own job's corpus, in another project, and that cost about a tenth already.

### A second round

Six variants ran side by side, three times. These are the worst stalls of each run; the first was on a noisy host. Beside nobody, a stall is about 0.55 s.

| Least window; the stretch is always to 128 MiB | one client | creates | reads | a checkpoint |
|---|---|---|---|---|
| 8 MiB | 0.65 0.55 0.57 | 1.26 1.36 1.41 | 1.67 2.04 1.56 | 2.09 1.75 1.97 |
| ...and jobs take turns at the gates of long NFS writes and reads | 0.66 0.59 0.65 | 1.35 1.18 1.21 | 1.61 1.65 1.65 | 2.22 1.98 1.87 |
| **4 MiB, with those turns** | 0.66 0.70 0.63 | 1.31 1.24 1.22 | 1.40 1.31 1.43 | 1.87 1.72 1.26 |
| ...and every request takes at least 1 MiB | 0.68 0.66 0.65 | 1.25 1.16 1.17 | 1.42 1.35 1.25 | 2.05 1.71 1.46 |
| 2 MiB | 0.74 0.68 0.66 | 1.22 1.14 1.15 | 1.43 1.38 1.32 | 2.68 1.48 1.40 |
| 1 MiB | 0.81 0.74 0.62 | 1.22 1.04 1.24 | 1.39 1.15 1.15 | 1.83 1.57 1.24 |

**The goal is still missed,** at 2.3, 2.5 and 3.1 times. 1 MiB would nearly meet it, but costs a checkpoint up to 30% beside a light neighbour, which is the usual case: its own corpus.
The turns gained nothing here, where processors are the limit. They are kept for when the network is, and that has not been measured.

## The choices

**What says "busy"?** The mean wait in Go's run queues. Requests' latencies would also see the drives and the network, but a write that waits for its stripe looks like a queue,
and a window that goes by that collapses with the processors idle. That was only reasoned. So a bottleneck beyond the front-end is not shared by weight:
the budget of memory gives its turns to hosts, and the gates of long transfers give theirs to jobs alike.

**The window's first rule was wrong.** It grew at every calm tick, and shrank at every busy one. A front-end works in bursts, so half of its ticks are calm at any load.
The window settled at 50 to 100 MiB, and the stall at about 3 s on a loaded machine. It now grows only after a long calm.

**One window for all starved the checkpoint of batches.** With 8 writes in flight, its stripes are narrow. So one job may stretch the window, and pulls the others through at an equal rate.
"The job with the fewest bytes outstanding" would pick the storm of lookups. "The job that last left its share unused" picks the right one, and corrects itself.
With no bound on the stretch, five greedy jobs in the tests got up to half less than their shares.

**Equal service, not equal numbers in flight.** A lookup is through in one trip, and a write in five, so equal numbers would favour the storm. Only reasoned.

**Whose request is it?** Its project is known only once it has been served. Holding back the *reply* would need no guess, but would hold its memory for as long as a limit lasts.
So the project is guessed, from the last request about that file, or else that client's last of the kind. The charge is corrected afterwards.
That found an old fault: an unstable write named no project unless it was its file's first, so `shoal top` missed those, and `write-behind` ran at ten times its limit.

**Where does an NFS call wait?** One with bulk waits unread, so that it holds no memory. A small one is read first, since calls that queue in a socket all get the date of the oldest.

**The cost.** To a job that is alone: two turns of a mutex and one allocation for each request. It was not resolved from the noise.
A storm of 1,000 clients beside one lone client made 88% and 128% of its creates, and 95% and 82% of its lookups, on a loaded machine.

## Limits

Each front-end has a token bucket with a part of the limit. An even part would give a job on one machine an 80th. A shared counter would be a hot page.
So the demands ride in the bulletins of `shoal top`, every 2 s, and each front-end works out the same max-min division. They are read only while a project with a limit is active.
A front-end wants more if none of its tokens have lapsed. "It has used 80% of them" was the first test, and can mistake a client that wants 85% for a greedy one.

| Limit, over 4 front-ends | Got, over the whole run |
|---|---|
| 20.97 MB/s | NFS 21, S3 20; `dd` through a mount, 19.0 writing and 17.6 reading, in runs of 17 s that begin at a quarter |
| 500 operations/s | NFS 481, S3 495 |

In virtual time, with 20 front-ends under uneven load, it is within 20% from 5 s on, and within 5% from 10 s.
