# Slow enclosures, and starved front-ends

*The trial that is described here [has been replaced](a-still-map.md). Its code is in 25d8cf4e. What avoiding means, and the part on front-ends, are in force.*

**The problem.** A dead enclosure is voted silent in about a second. One that is stopped for 450 ms in every 500, or whose link runs at 100 Mbit/s, answers often enough never to be.
Every stripe has a strip there, and a page waits for all its copies, so it set the pace of the whole cluster while status said "healthy". [The search for slow drives](slow-drives.md) believes the drives' own
account, which was good. A front-end that stutters did the same to every job that had a client on it.

`internal/cluster/slow.go` has the design. `test/slowdown` measures it.

## Telling slow from busy

| Option | Verdict |
|---|---|
| A shorter time-out | Overload of the whole cluster would take everything out |
| Latency against the fellows, and a vote | Not enough. Under full load the whole queue gathers at the slowest enclosure, however little slower it is, and all the voters see that alike |
| Probe every enclosure often | 38,000 messages a second at 80 over 24, for 50 ms. And a small probe does not show a throttled link |
| Latency raises a suspicion, and another session holds a trial | Chosen. The trial's Ops are urgent, so they pass the queues in the servers and drives. A session whose own link is bad convicts nobody |

A session times one Op at a time for each enclosure and space, and looks at their ages 40 times a second. So an Op costs one more atomic load, and nothing is sent until there is a suspect.
Timing Ops when they end was the first plan. But those behind a throttled link end seconds later.

### Latency alone convicted healthy enclosures

The first trial was three reads, against a limit of four times the fellows' time. At 80 over 24 on 32 cores it had [a healthy enclosure avoided](../runs/main-job-after-the-speed-work.md) in six runs of six.
So I logged each trial, with every enclosure's work and CPU. In three checkpoints there were 46 trials, and three failed. The third row is from the next run, before its fault.

| Suspect | Its rounds, ms | Its fellows' | Its MB/s | The median enclosure's | Its longest stop, ms |
|---|---|---|---|---|---|
| Healthy | 339 | 43 | 154 | 81 | 124 |
| Healthy, in two trials at once | 1,006 | 123 | 73 | 74 | 515 |
| Healthy | 573 | 79 | 98 | 108 | 385 |
| Throttled | 2,288; 983; 974 | 51; 35; 64 | 17; 20; 15 | 26; 19; 34 | 30 |

That showed two mistakes. Urgent Ops do not pass the queue for a processor. And suspicion was meant to outlast a hiccup, but under load some enclosure is suspected all the time, so the trial alone had to.

| Option | Verdict |
|---|---|
| More votes | Up to 78 of 80 sessions suspected a healthy enclosure |
| Several trials in a row | The queue stays at one enclosure for seconds |
| Stop stragglers from stretching the gate | It only shortens one of the queues |
| Compare throughputs | A slow enclosure holds the others to its own rate, as the last row shows |
| **Compare its throughput with its fellows' plus the rate of their trial, and forgive its longest round** | Chosen. By bytes, the healthy suspects above did 0.7 to 1.2 of that, and the throttled one about 0.25. The line is at 0.4 |

An enclosure reports its last second's throughput with each probe. It is asked only once it is late, so a stutterer's burst does not excuse it.
The trial writes again: a payload that is refused on arrival, and a sync. If only those are late, only writes excuse them, or a disk that is busy at about its fellows' pace.

**The price** is time. Suspicion now takes 0.25 s and not 0.4, but a silent enclosure fails its trial no sooner than it is voted silent.
Single runs on four cores, before and after: killed 2.62 and 2.60 s; stuttering 2.44 and 2.09; throttled 1.78 and **2.61**; inbound only 2.26 and 2.66.

## What avoiding means

| Option | Verdict |
|---|---|
| Vote it silent | The least code. But its strips would stop counting, so with eight enclosures one more lost drive would stop reads. And after 30 s [all the data would be rewritten](spare-width.md) |
| Read a page from its two quick copies | A reader needs every copy's word to know that a version is complete, and updates would wait all the same |
| Keep its drives Up, replace its members, and steer data round it | Chosen. Absentees, steering and hedged reads all existed, and fall back on the slow drives when nothing else will do |
| Hedge every read | A read lands in its caller's memory, so one that may be given up needs a copy. Only reads of avoided or lagging drives pay that |

Ops that are queued behind the slow link would hold up their requests for seconds. So each session closes that link when it learns of the map, and the layers above do what they do for a dead enclosure.

**The price.** Its share of the metadata is copied elsewhere, and some is moved back later. A small read of its data costs a whole row.
Snapshots still wait for it, since a cut raises every drive that is Up.

## What went wrong on the way

- The trial at first made each drive sync. A sync waits for the transfer that its disk has under way, so busy disks failed it: `TestOverloadIsNotLag` in 166 of 384 runs. Reading alone cured that, but passed slow syncs and inbound links.
  With the excuse for busy disks it still failed 3 of 40: a sync that the last trial had left behind was counted against the next one's reads.
- Closing the link would have failed the probe in flight on every session at once, which is a unanimous vote for silence. Such a probe is repeated.
- An enclosure was avoided and voted silent in one epoch. That run took 3.6 s, against 2.7 s, probably because it was dialled anew. A silent one no longer is.
- The simulation had a link of 256 KiB/s. A trial's read of 1 MiB clogged it, and every change of the map waited for its probe, so no front-end could join. The reads now begin small, and a plan is first tried without the slow enclosure's report.
- On healthy links that were full, suspicions came and went, and each began the rests between trials anew: 1.3 trials a second, and 16% more bytes read on links of 7.5 MB/s. Then the rest kept doubling, to 3 s,
  which under load delayed the trial of an enclosure that had really turned slow. It is now eight times what a trial takes the fellows.
- Of three enclosures, one holds three witnesses, and the map cannot change without it. That one cannot be got round, so the simulation's slow seeds have at least four.

## A starved front-end

Its watchdog already knew of its stops. Three of 150 ms or more, which fill 1.3 s of 2, make it stop serving: it closes its connections, fails `/healthz`, and gives up its addresses and its upkeep.
Shorter stops do not count, since every process of a crowded machine has those. If over a quarter of the front-ends have had even one such stop lately, they all go on, for their clients have nowhere better to go.
At first only those that were starved themselves counted against that. With 80 front-ends on four cores, some then gave up their clients though nothing was wrong with them alone.

## Figures

Four front-ends and eight enclosures, in memory. The fault strikes 0.1 s into the second checkpoint of 640 MiB from 200 writers: `slowdown -flags '--rounds 2' FAULT`.
These ran on four cores of a very busy machine, the old build and the new in turn. The new one had the first trial.

| Stall over NFS, s | b52cb85 | New |
|---|---|---|
| No fault | 0.95, 1.43, 1.34 | 1.24, 0.95, 1.08 |
| Enclosure killed | 2.73, 2.84, 2.87 | 1.86, 2.25, 2.29 |
| ...frozen | | 2.36, 2.35, 2.22 |
| ...stuttering | 6.62, 8.66, 11.19 | 2.54, 1.82, 2.08 |
| ...throttled | 8.05 | 1.89, 1.94, 2.10 |
| Server frozen | | 1.20, 1.56, 1.13 |
| ...throttled, which [the choice of path](choice-of-path.md) mends | 6.79 | 1.17, 1.64, 1.68 |
| Front-end stuttering | 15.55 | 1.93, 1.92, 1.86 |

The first of each three below is from six quiet cores. In brackets is the same run's first checkpoint, with no fault: the mount's load is short of CPU, so its runs say little.

| New build, s | Killed | Stuttering | Throttled | Front-end stuttering |
|---|---|---|---|---|
| S3 | 3.17, 2.73, 2.88 | 2.50, 1.92, 2.00 | 2.21, 1.96, 2.55 | 1.85, 1.93, 2.39 |
| Mount | 4.45 (3.07), 6.53 (5.24), 14.45 (9.55) | 3.83 (2.78), 7.15 (4.76), 9.50 (8.01) | 3.64 (2.69), 10.30 (6.44), 9.67 (8.96) | 3.98 (2.55), 8.80 (8.05), 9.12 (10.12) |

In the run of 10.30 s, status did not name the enclosure after 3 s.

During 7 s of stutter, metadata kept 87%, 90% and 86% of its rate, and creates 100%, 91% and 99%. But one such run of b52cb85 kept 77% of its metadata, which is not explained.
With a corpus of 5,000 files that was made beforehand, b52cb85 kept 7% and this build 106%. Creates kept 11% and 90% in those runs. Each rate is set against a baseline of about two seconds, so it is rough.

### With the trial that counts work

At 80 over 24 on 32 quiet cores, 2,000 writers saved 4 GiB and 8 small files each. Each row is one run.

| Fault in the second checkpoint | First stall, s | Second | Status after 3 s |
|---|---|---|---|
| None | 11.72 | 3.36 | healthy |
| None | 3.62 | 2.77 | healthy |
| Enclosure killed | 3.45 | 4.42 | down |
| ...stuttering | 3.17 | **6.70** | down |
| ...throttled | 3.32 | **8.70** | down |

No healthy enclosure was avoided. The 11.72 s was the machine's first checkpoint, and probably paid for touching its memory.

**At this size a slow enclosure costs 1.5 to 2 times what a dead one does.** Both slow ones were voted silent, and also avoided. My guess is that the vote now comes first, and that the enclosure then answers, returns to full use,
and has to be caught again. The thing to try is that one which returns from silence without a restart returns as avoided.

On four busy cores, with four front-ends:

| Three runs, s | | |
|---|---|---|
| A server, over NFS | frozen: 1.59, 1.50, 1.75 | throttled: 1.99, 1.57, 1.88 |
| Deleting over S3 | just after an outage: 1.1, 1.2, 1.1 | a round later: 1.1, 0.8, 0.9 |
| An enclosure, through mounts | killed: 17.95, 14.67, 15.70 | stuttering: 15.53, 12.97, 14.28; throttled, once: 9.51 |
| Deleting through mounts, once | just after an outage: 13.4 | a round later: 12.3 |

The mounts' runs say little: they took 8 to 14 s with no fault, and those that are missing outlasted my time limit.

### Enclosures that come and go take space

[On separate machines](../runs/speed-work-on-machines.md), a cluster that was a quarter full gave ENOSPC, after 26 avoidances and returns in 97 s. At each, every session closed its open segments, and a closed segment keeps its whole zones.
Half of 96 MiB for each of 80 sessions, 26 times, is about 100 GiB, which is what was missing. That is arithmetic: a stutter that moved from one enclosure to the next, on small drives, did not reproduce it in 130 s, with 12 avoidances.
A return no longer closes a segment that is begun and nearly as wide as a new one. [SPARSE1](../bugs/sparse1-enclosures-that-come-and-go.md) has the rest of the fix.

That trial also showed that an enclosure which is well again keeps its place for its whole hold-down, while another that is slow cannot be avoided.
