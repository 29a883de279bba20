# The audit of the features, at 0ddf10a4

2027-01-09. The auditor, a model, wrote none of the code and none of these tests. It read the tests, and ran them unchanged.
They cover [the features' promises](../../docs/promises.md#what-the-features-promise), which are P119 to P140 in [the list](../../test/faults/PROMISES.md), and the older ones.

**No run on real processes broke a promise, but the simulation did not pass.** The outside audit passed three times. All 46 parts of the project's own passed, once each, with 4,045,764 operations checked on 187 clusters.
Eight of 12,950 new seeds of the simulation hung behind a throttled enclosure, and one of those is a new bug. No failed run was repeated, except to find its cause. [A part was repeated](#after-the-fix-of-mire2) after that bug was narrowed, and one test failed then.

Four runs went on at once on a machine of 32 cores, each on six cores of its own. Their drives were in memory, except in `power`. The simulation had four more cores.

## The outside audit

[The outside audit](audit-of-the-fixes.md) was run three times, with all its parts. Each run checked 103 promises, and exited with 0.

| Seed | Operations | Faults | Broken |
|---|---|---|---|
| 1093771 | 1,079,779 | 607 | None |
| 1093772 | 1,102,092 | 614 | None |
| 1093773 | 1,100,999 | 620 | None |

In all, three writes that had been given up landed on newer data, through front-ends that were neither paused nor cut off. Its rules allow those.

## The simulation

    SHOAL_TESTS=full go test ./test/simulation -seeds 400 -first-seed N    # N = 77000000, 77000400, ... 77003600

That is 10,950 new seeds, of seven sorts. **Two failed:** 12077000008 and 12077001608, which are among the 330 with a slow enclosure. Both have the signs of [MIRE1](../bugs/mire1-slow-enclosure-after-a-power-cut.md).

So 2,000 more of that sort were run, with `-run SlowEnclosures -seeds 24000 -first-seed 78000000`. **Six failed.**
In all eight an enclosure's link is throttled, and a client has no answer for 90 s.

| Seed | Besides the throttle | Put down to |
|---|---|---|
| 12077000008, 12077001608, 12078000100 | A power cut, which damages two drives in other enclosures | MIRE1 |
| 12078000490, 12078000544, 12078000627, 12078001612 | A power cut, which damages none | MIRE1 |
| 12078000497 | Another enclosure is killed for 14 s | [MIRE2](../bugs/mire2-third-witness-on-a-slow-enclosure.md), which is new |

MIRE1 is named from its symptoms, and those seven may have several causes. Five are in a second round, just after another enclosure was avoided.
Four runs also report a history with no legal order. In each, the check stops at a read that rightly shows the unanswered change, which the record lacks. Nothing after that read is judged.

Seeds 2045007000 to 2045007499 were each run twice, with `-replays 500`, and all repeated exactly. They include the one that [once did not](#earlier-runs-whose-records-were-lost), but the machine was not overloaded this time.

## The project's audit

    scripts/audit.sh 109377 PART

| Part | Result | Seconds | Clusters | Operations | Objects wrong |
|---|---|---|---|---|---|
| `snapshots` | Passed | 386 | 2 | 137,369 | 0 |
| `clones` | Passed | 282 | 3 | 109,481 | 0 |
| `lingering` | Passed | 324 | 1 | 87,032 | 0 |
| `leases` | Passed | 406 | 2 | 216,310 | 0 |
| `mappings` | Passed | 193 | 1 | 95,325 | 0 |
| `limits` | Passed | 311 | 2 | 127,223 | 0 |
| `grants` | Passed | 162 | 1 | 72,804 | 0 |
| `judge` | Passed | 465 | 3 | 81,334 | 0 |
| `clocks` | Passed | 246 | 1 | 128,090 | 0 |
| `power` | Passed | 656 | 2 | 254,372 | 0 |
| `cycle` | Passed | 320 | 19 | 109,896 | 0 |
| `control` | Passed | 4 | 1 | 0 | 0 |
| `unstable` | Passed | 186 | 2 | 226,013 | 0 |
| `restarts` | Passed | 283 | 5 | 333,323 | 0 |
| `projects` | Passed | 145 | 1 | 143,051 | 0 |
| `locks` | Passed | 135 | 2 | 88,819 | 0 |
| `storms` | Passed | 179 | 3 | 116,809 | 0 |
| `durable` | Passed | 175 | 5 | 103,162 | 0 |
| `outages` | Passed | 118 | 2 | 81,280 | 0 |
| `wide` | Passed | 106 | 1 | 80,349 | 0 |
| `drives` | Passed | 81 | 3 | 108,125 | 0 |
| `rot` | Passed | 110 | 4 | 145,662 | 0 |
| `crashes` | Passed | 120 | 4 | 153,903 | 0 |
| `operator` | Passed | 146 | 13 | 24,157 | 0 |
| `hardware` | Passed | 226 | 12 | 32,074 | 0 |
| `stale` | Passed | 346 | 30 | 102,203 | 0 |
| `backoff` | Passed | 56 | 6 | 0 | 0 |
| `late` | Passed | 66 | 7 | 0 | 0 |
| `repair` | Passed | 203 | 6 | 52,214 | 0 |
| `commands` | Passed | 222 | 1 | 121,886 | 0 |
| `dead` | Passed | 166 | 3 | 92,846 | 0 |
| `unwritable` | Passed | 186 | 1 | 250,774 | 0 |
| `slow` | Passed | 130 | 4 | 64,208 | 0 |
| `resent` | Passed | 184 | 1 | 0 | 0 |
| `rejoin` | Passed | 84 | 1 | 9,411 | 0 |
| `ends` | Passed | 22 | 4 | 0 | 0 |
| `manifests` | Passed | 81 | 1 | 0 | 0 |
| `links` | Passed | 164 | 2 | 0 | 0 |
| `packing` | Passed | 106 | 1 | 123,247 | 0 |
| `networks` | Passed | 765 | 0 | 0 | 0 |
| `lasting` | Passed | 379 | 0 | 0 | 0 |
| `ordinary` | Passed | 23 | 6 | 0 | 0 |
| `overlaps` | Passed | 95 | 10 | 0 | 0 |
| `stranded` | Passed | 44 | 2 | 32,320 | 0 |
| `timed` | Passed | 16 | 0 | 0 | 0 |
| `space` | Passed | 243 | 6 | 140,692 | 0 |

The control's checker found 38 objects wrong, as it should. The table counts only the shared record, so a part with checks of its own can show no operations.
`power` made 20 cuts on ext4 and 21 on XFS, which caught 902 writes in the disks' caches. Its control, whose disks ignore flushes, failed as it should.
Nothing was skipped but tests that are marked as open bugs. `scripts/open-bugs.sh` was run only for MIRE2.

**The upgrade.** In `cycle`, `UpgradeFromTheLastReleaseAndBack` builds b52cb85 from the history, and formats and starts its cluster with that. Under load, every node moves to this build and back.
The front-ends then move again, and the features are enabled. So that test never has new enclosures and enabled features together.
`AClusterThatTheFirstReleaseLeftInMidRebuildIsUpgraded` does, from 7fcd523 by way of b52cb85's front-ends. `RollingUpgradeUnderLoad` starts from this build. All three passed.

| Part | What it reached |
|---|---|
| `snapshots` | 69 snapshots, 96 cloned trees, and 6,432 files found in snapshots |
| `clones` | 12 ranges read back, and 452 records that only clones held |
| `lingering` | 856 files read after they had lost their names |
| `leases` | 116 leases revoked by the last front-ends |
| `mappings` | 1,518 stores of an old value saved, and 10 refused with EIO |
| `limits` | 104% of the limit on operations and 107% of that on bandwidth, in the busiest 20 s. The limit on deleted data, 32 times |
| `grants` | 4,137 requests served, 3,163 denied after a withdrawal or an expiry, and 4,458 denied outside the prefix |

## After the fix of MIRE2

The author of that fix ran the same tests again, unchanged, at a3ec103b.

| Run | Result |
|---|---|
| The outside audit, with seeds 2049611, 2049612 and 2049613 | Each exited with 0 |
| 10,950 new seeds of the simulation, from 88000000 | All passed, since none met MIRE1 |
| The eight seeds that had failed | MIRE2's passed. **The other seven still fail** |
| `audit.sh 204961`: `power`, `cycle`, `hardware`, `slow`, `repair`, `commands`, `dead`, `operator` and `outages` | Passed |
| `judge`, with that seed | **Failed,** with no object wrong |
| The other 36 parts | Not run to their end |

In `TheJudgeOfFlappingEnclosuresLosesNothing`, an enclosure that had ceased to stutter was still avoided after three idle minutes. It had been avoided four times, so its hold-down was 24 s.
It must pass every trial for that long. One more run of that seed, at 0ddf10a4 with the trials logged, passed, and ended with a hold-down of only 6 s.
It showed that a trial's stopwatch overcharges: rounds that took 18 ms in all were charged 75, which is the limit on an idle cluster.
Each tick that falls in a round costs 25 ms, and a round of 5 ms with its pause takes just one tick, so that several fall there in a row. That is the likely cause, but the failed run did not log its trials.

A fix was tried, in which a tick charges no more than the time since its round began. The three tests of `judge` then passed, and the one that had failed also with three more seeds.
The outside audit, with seed 3057711 and run in two pieces, found no promise broken.
**It is not in the product,** because CI then failed at seed 12000000233 of the simulation: no answer for 90 s beside a slow enclosure. That looks like MIRE1, but was not traced.

## Earlier runs, whose records were lost

Another auditor wrote the features' tests, and ran them on earlier commits. Its results were lost, so none counts. These findings are second-hand.

- Seed 12045001506 of the simulation failed, which is [MIRE1](../bugs/mire1-slow-enclosure-after-a-power-cut.md).
- Under a load of several hundred, seed 2045007004 once failed the check that a seed repeats ("two runs part at line 2"). `AnEnclosureAndThenAFrontendStutter` failed once too. Neither is explained.
- `SkewedClocksReorderNothing` passed on a build without the commit wait.

## What the checks cannot catch

These come from reading the tests. No sabotage of the features was tried in this audit.

| Check | Blind to |
|---|---|
| The outside audit | The features: it knows P1 to P118 |
| `snapshots` | A reader that misses a file while its snapshot is being deleted. The project has 16 files of up to 300 kB, in one directory. Rights and `diff` (P123, P124) meet no fault |
| `lingering` | Writes to a removed file (P129), and a mount that is away for between 20 s and the promised minute |
| `leases` | A mount whose clock runs slow or stops. Every process has the same kernel's clock |
| `mappings` | An `msync` that fails needlessly, since EIO is always allowed. Each file has one page and one mapper |
| `limits` | A rate that is under a quarter too high, or a burst that evens out in 20 s. A front-end may take three minutes to start refusing. Fair shares (P133) have no check under faults |
| `grants` | Requests other than GET, PUT, copy and listing, such as deletes and multipart uploads |
| `clocks` | A missing commit wait, as above. Only the time that enclosures report is skewed |
| `power` | A real disk's cache, since the disks are loop devices |
| All | More than one machine, Linux's NFS client, and other kernels. The features' faults strike one at a time |
