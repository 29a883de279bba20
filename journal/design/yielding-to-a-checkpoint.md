# Jobs stop for a checkpoint

*2027-01-10. In force.* Work that can wait stops while a checkpoint is being saved, on every session, for up to 30 s. `internal/pace/rush.go` has the rule, and [the manual](../../docs/jobs.md#speed) what operators see.

## The problem

A checkpoint beside a removal stalled 19 to 33% longer, and the aim was 10%: see [jobs](jobs.md#a-checkpoint-beside-a-job). The budget had four holes.

- It slowed a job, and never stopped it. On a small cluster it still allows a tenth of the full rate.
- An operation paid afterwards. So 128 on each front-end were begun however many clients waited.
- A session knew only of its own clients. A command has none, so `clone`, `fsck` and `replicate run` never gave way.
- The reapers and scheduled backups had no budget.

## Decisions

The rejected designs lost on reasoning, unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a checkpoint? | Eight changes that wait at once on a front-end, and the second after that | Any waiting client, or the load that shedding publishes. The reads of a corpus never end |
| How do others hear? | One flag in the heartbeat, which is sent at once. 25d8cf4e ignores it | A record, which is a hot page at the worst moment. Making the flag news would have every session read 80 beats twice over |
| When do they stop? | Once a quarter of the front-ends say so | For any one. Among 80, some are always busy |
| How is starving ruled out? | One number: the time yielded, less the time without a rush, up to 30 s | A limit for each rush. One calm second would renew it. A trickle during a rush would leave the reapers behind under steady deletes |
| With what does a front-end begin? | No patience | All of it, as at first. Front-ends that kept restarting under load would never have worked |
| Small jobs? | Their first second is free | Otherwise `rm -r` of three files, or a pod's clone, could wait for 30 s |
| A job that begins during a checkpoint? | It ends its first slice, and so gets its records | Stopping it after exactly a second, as at first. It was then not listed, and could not be cancelled, for 30 s. That still holds for the reading of data by `fsck`, which has had its free second |
| While room is short? | Nothing stops | The checkpoint may be waiting for that very room |
| While a removal frees room that may be needed? | Nothing stops either: [below](#the-room-that-the-checkpoint-needs) | |

The budget stays, for the reads between checkpoints and for writes that never let up. The sweep, the work list, the scrub and rebuilds keep their own rests.

## The room that the checkpoint needs

At first only the cluster's gauge of short room could forbid a stop. That broke the usual cycle under a quota. With room for one checkpoint and a half, the old one was removed and the next begun at once.
The removal stopped after its free second, so the project's usage did not fall, and the 16th of 24 writers got `EDQUOT`. And a DeleteBucket, which waits for its own removal, took 35 s instead of 9 for a deep tree of empty directories. Both are in virtual time.

During a rush, each front-end now reads the list of removals once a second. Nothing stops while one is of a bucket, is in a project with a quota, or is in a cluster that is over half full. Those checkpoints stall as they did before this design.

| Rejected | Why |
|---|---|
| Exempting only that job | A front-end's jobs share one worker, and one that has stopped keeps its places there. Other sessions would also sit on the ranges that they had claimed |
| Only above half of the quota | Usage is several seconds old, and falls as the removal goes on. So the removal would stop half-way, and resume late |
| Leaving a full cluster to the gauge | That trips once half of the free room has gone. The removal, the short grace and the cleaning would all have to fit into the other half. This is by reasoning: no `ENOSPC` was provoked |

The work list stopped too at first. It purges the trash, which counts towards a project's held limit, and the table below shows no gain from its stopping. So it no longer does.
The freeing of a deleted snapshot still stops until the gauge trips.

## What it gains

`TestCheckpointsBesideAJob` with `-job-files 60000 -frontends 8`, over 4 enclosures in virtual time. Each cell is the mean stall in seconds of six checkpoints of one run, or of four with 800 writers.
The job is back at full speed before each, and the work list still stopped. One checkpoint differs from the next by a tenth, so a cell is good to about 5%.

| | 200 writers: before | Now | Now, with 32 operations at once | 800 writers: before | Now |
|---|---|---|---|---|---|
| Alone, with the warming up | 0.52 | 0.52 | 0.50 | 1.27 | 1.20 |
| Beside a removal | 0.65 (+25%) | 0.62 (+19%) | 0.57 (+13%) | 1.50 (+18%) | 1.23 (+2%) |
| Beside the reapers | 0.61 (+17%) | 0.61 (+17%) | 0.56 (+12%) | 1.32 (+4%) | 1.24 (+3%) |
| Beside the work list | 0.55 | 0.53 | | 1.34 | 1.27 |
| Beside `fsck`, of empty files | 0.55 | 0.55 | | | |
| Beside a backup, of empty files | 0.52 | 0.54 | | | |
| Beside a clone | 0.53 | 0.58 | | | |

**The cost was a share of the stall, and is now up to a tenth of a second.** That is the time for which a simulated front-end is busy with the 128 operations that it has begun.
They cannot be stopped half-way, since clients could meet their intents. It also explains why pacing the reapers had gained nothing. Allowing 32 saves a third to a half of it. That was left out, since
its cost to the rates was not measured, and a checkpoint of 15 s would not notice.

**On real processes it is not settled.** This is one run of `scripts/beside-jobs.sh`, with 3 front-ends, 100,000 files and checkpoints of 10,500 files, on four cores of a very busy machine.
The commands share those cores. The stall alone moved by more than any job moved it, and the earlier build was not run. A try on a quiet machine ran out of time before its first job.

| Three stalls, s | `fsck` | A backup | A clone | A removal |
|---|---|---|---|---|
| Alone, just before | 2.73, 2.75, 3.06 | 2.09, 2.48, 2.31 | 2.14, 1.86, 1.75 | 2.35, 3.11, 3.38 |
| Beside it | 3.14, 2.55, 3.02 | 2.04, 2.51, 3.06 | 1.81, 2.12, 2.47 | 3.78, 3.41, 3.57 |
| The means | +2% | +11% | +11% | +22% |

The freeing of a snapshot goes through the same gate, and was not measured beside a checkpoint.

## The gates of upkeep at size

| Gate | Verdict | Measurement | What stands in the way |
|---|---|---|---|
| 1. Idle reads after 400,000 deletes are at most doubled | Met | 23 and then 31 pages a second, [on an earlier build](work-list.md). `DeletesLeaveNothingToRead` and the other tests of `test/costs` pass on this one | |
| ...and an emptied directory lists at once | **Missed for two minutes** | 3 s for 400,000 names, on that build | Tombstones must stay so long |
| 2. One change among 2 million files diffs in under 1 s, for at most 3% of the main job | Met | 0.03 to 0.10 s, and 2.3%, [on an earlier build](change-marks.md). `ADiffReadsLittleMoreThanWhatHasChanged` passes on this one | The 3% was never measured at 80 front-ends |
| 3. Eight front-ends are five times as fast as one | **Missed,** but for lifecycle | Lifecycle 6.4, removal 4.6, clone 4.0, `project add` 3.7, freeing a snapshot 2.2: [the rates](../../docs/capacity.md#work-on-a-whole-tree). `fsck` was not measured | Two seconds to spread and one or two to end, in runs of 10 to 20 s. By arithmetic a removal and a clone would about pass without those. A snapshot's job kept only 5 to 8 at work, with twice the operations for a file: that was not traced |
| ...and a checkpoint beside a job stalls at most a tenth longer | Met in virtual time for a stall of 1.2 s, **missed for one of 0.5 s,** and not shown on real processes | Above | The operations that have been begun, and the half second until a command hears |
| 4. No fatal pair after a rebuild | Met | `DoubledStripsAreCountedAndPartedWhenTheirEnclosureReturns` passes on this build | |
| 5. A rebuild keeps 90% beside a trickle, yields to a checkpoint, and a reboot starts none | Met in virtual time | `ARebuildIgnoresATrickleOfReadsAndYieldsToACrowd` and `OnlyAWholeLargeEnclosureIsGivenTimeToReboot` pass on this build. On real processes [an earlier one](rebuilding-at-size.md) kept 88 to 90% | No real network has shown the rate |
| 6. 160 front-ends join within 20 epochs | Met | 10 epochs and 2.2 s. Killed and restarted together: 8 epochs and 1.8 s | |
| ...and no write takes 5 s while the enclosures restart in turn | **Missed** | The slowest took 17.7 s, and none gave up | Below |

Gate 6 is one run of real processes on a quiet machine of 32 cores, with 8 enclosures. 160 clients each write their own 4 KiB of one small file. Every 3.5 s an enclosure is killed for 1.5 s, without waiting for health.

| | Writes a second | Median | Slowest 1% | Slowest | Lost swaps | Completions of others' updates, for each swap |
|---|---|---|---|---|---|---|
| No fault | 1,337 | 30 ms | 0.8 s | 1.8 s | 84% | 0.24 |
| Eight restarts, in 146 epochs | 515 | 49 ms | 6.5 s | 17.7 s | 77% | 0.45 |

**The cluster never stops: some front-ends starve.** Every second of the restarts had over 100 writes, and a fair queue would have made each wait 0.3 s. With 32 front-ends on four busy cores and three restarts, the slowest took 2.2 s.
In virtual time, [the older test](hot-pages.md#the-longest-write) now makes 76 writes a second, and its longest takes 9.0 s.
The starved ones wait for intents, after a split has parted a chunk from its receipts: see [THRONG1](../bugs/throng1-chunk-parted-from-its-receipts.md). 25d8cf4e is as slow.
The map's protocol was not changed.

## Wrong guesses

- *"Stopping the job will end its cost."* For a checkpoint of half a second it hardly changed that.
- *"Every job should have its free second."* `fsck` then had two, and a small check never stopped.
- *"The enclosures limit eight front-ends."* Three times as many gave a removal 14% more than the older run, of a larger tree, and a clone nothing.
