# Tests that failed now and then

*2027-01-05. In force, and unfinished.* A red run should mean a defect, so no test is retried, and every failure is traced to its cause.
A new test is run 50 times before it is trusted.

At 0f42d24, `go test ./...` failed 8 times of 18 on 8 cores with a
wide range of outgoing ports, and CI's race check crashed about one time in ten. To find more causes, we ran the tests over and over on twelve machines of 8 cores.

## The causes

| Seen as | Cause | Before | After |
|---|---|---|---|
| SIGSEGV under the race detector | Go's runtime: see below | A small program crashed 20 times of 20 | 0 of 40, with `scripts/race.sh` |
| "Port is taken", when a node starts again | The kernel had given it to an outgoing connection. `local` now reserves its ports | 2 of 2 whole runs, with ports 1024-65535 | 0 of 11 |
| `TrainingCycleOnProcesses/nfs` | **A lookup that never ended:** see [hints that overlap](../design/overlapping-hints.md) | 2 of 76 | Its own test passes |
| `FlushJoinsSmallWritesInFileOrder` | The test [did not wait for a buffer segment](faults.md#tests-that-were-changed) | | 0 of 2,000 |
| `WritesSteerRoundASlowEnclosure` | A new segment was used although a drive had been found to lag during its claim | 9 of 700 | 0 of 320 |
| `LiesAreNoticed` | Probably a workload that ran for 30 ms of real time, and asked nothing. It now runs in virtual time | Once | 0 of 100 |
| A data race in `cell` | A test sent a held Op into a buffer that had gone back to its pool | 11 of 28 batches of six runs, on one thread | None seen |
| `Costs`: 740 fsyncs | The median was a sample that had taken part of a trip more. Fsyncs now have a median of their own | 1 of 27 | None seen |
| SlowDown in `ListingsOfUploadsAndParts` | Probably a pause between the two clock readings that date a request. Those are now taken again | Once, on a starved machine | Not reproduced, before or after |
| `FrontendsKilled`: fsck finds bad copies of a cell | Either a mender died after its bid, or fsck read one copy before a new cell's first write and the others after its second. Both give that report in virtual time; which it was is not known | 2 of about 50 | 0 of 96 |
| `SpaceReturnsAfterChurn` | Its baseline was a new front-end's estimate, 1.07% above the cluster's size. It now waits 3 s for the reports | 1 of about 50 | 0 of 28 |
| The siege's honest client takes over 10 s | The machine was starved. CI now runs the siege by itself | 4 of 6 whole runs, at worst | 0 of 39 on 8 quiet cores |
| The same in `go test ./...` | The heaviest packages ran beside it. It now raises its own priority | | 0 of 23 on 8 cores |
| `stripe` is killed, on 2 cores with 8 GiB | It and `fs` each grew to 4 GiB. `clustertest` now sets the collector a limit of a third of the machine | 2 of 2 | 0 of 2 |
| `DirectoryRenamesGivenUp`: a rename took effect late | The test's client gave up after 153 ms: [see below](#a-rename-that-came-late) | 1 of 6 | 0 of 24 alone, and of 20 in whole runs |
| `faults/abandoned` and `races` pass ten minutes | One machine was far slower than the rest, and ran eight clusters at once. Both packages were divided | 1 of 20 | **Not cured there:** see [below](#sharing-the-machine) |
| `faults/mounts` hangs | A restarting front-end inherited a descriptor on a mount, and had to flush it with every front-end down. [Mended](../design/mount.md) in b9eb38b | 1 of 24 | Not counted |
| `ClientsWithRights`, on 2 cores | **Not mended:** [see below](#the-siege-on-two-cores) | Every run | Left out, and says so |

## The race detector's crash

In a synctest bubble, a goroutine that receives from a timer which is already due runs that timer itself, in a race context that the whole bubble shares.
Two threads that do so at once corrupt it. We built both cures.

| Cure | The race tests, on 8 cores |
|---|---|
| One thread while any bubble exists (f432773). It needs no script, so a plain `go test -race` is safe | 23 to 25 minutes, nearly all of it in `fs` |
| **An overlay of one file of the runtime,** so that only the bubble's root goroutine uses that context | 8 to 12 minutes |

One thread had been quick enough at 0f42d24, but `fs` has many more tests now. It did earn its keep: on one thread, tests share pooled buffers far more often,
and that showed the data race in `cell`.

## The race detector's cost

The race tests of `fs` took 571 s in one process on 32 cores, half of all CI. On one thread, each in a process of its own, 145 of its 147 tests took 600 CPU-seconds
in all, and the two others over 330 each. In one process with twelve threads, 800 had gone by the time that 31 tests had ended. Five small tests took 8.2 CPU-seconds with one
thread, 9.7 with two and 12.7 with eight. So `.ci/each-test` gives each test a process, with eight threads at most. The package then took 363 s on a machine of only 8 cores.

One thread would be cheaper still, but the longest tests would then take six minutes each, and no two goroutines would ever overlap.
The price is that tests in virtual time no longer share pooled buffers under the detector, which is how the race in `cell` was found.

## A rename that came late

A front-end was killed 153 ms into the rename of a directory. Its client took the broken connection for the end, put a key below that directory, and read it back.
Thirteen seconds later the key was under the new name. We first took this for a breach of the third promise.

`TheRenameOfADeadFrontEndDoesNotCarryAwayALaterKey` kills the front-end at each of 62 steps. At two of them, a PUT that comes at once is read back and later carried away.
Such a PUT only watches the directory's lease, so it settles nothing. If it waits 600 ms it must lift the rename's limit on that lease, and the key stays at all 62.
[The promises](../../docs/promises.md) say that a client which moves on within half a second has made two concurrent requests, and the rig claimed that its clients wait longer. This one did not.

The system could close that half second by making every PUT conflict with a young rename. A steady stream of PUTs would then keep the rename from ever committing, so we did not try it.

## The siege on two cores

With four cores or more, the honest client's slowest visit in `ClientsWithRights` takes 2 to 4 s. With two it missed its 10 s in every run, and given longer it took 48 and 57 s,
beside another package. That is far more than the cores explain. It is the GET that waits. Long reads take turns in order of asking, whoever asks, so its blocks probably queue behind
those of 2,000 hostile GETs. Turns by key, as the budget has, might cure it.

Twice there, the honest client was also reset while it was still dialling. It shares two threads with 10,000 attackers, and must send before 5,000 more of them connect.

## Trying a new test

`go run ./test/stress` compares a package's test files with their old versions by declaration, so a moved test or a new comment does not count, and a changed helper or table does.
It makes 50 runs by default, since a test that fails one time in ten passes 20 runs one time in eight, and 50 one time in 200. It caught such a planted test in 10 tries of 10.

With `-exact` it builds on the edited runtime, and seeds that runtime's dice. A planted test of 30 writers through two front-ends gave 20 different histories for 20 seeds,
and the same 20 in three passes. The seed repeats a whole test, but not one of its subtests alone: the first bubble of a process ran differently from later ones.

## Counters, and exact replay

CI holds the training cycle's counters to limits only in virtual time, on [the simulation's edited runtime](../design/simulation.md#replaying-a-seed). Two more things were needed for a crowd to repeat.

- A crowd cannot do without the collector. So it is run every two virtual seconds, while all other goroutines wait.
- With more than 256 goroutines ready, some go to the runtime's global queue, which is served at every 61st switch. The collector's own goroutines disturb that count.
  Three runs then took 1,010,426, 1,051,561 and 1,015,264 Ops. With that rule edited out, four runs each took 934,735.

The edit also applies to the simulation, so a seed from an earlier commit may run in another order.
On real processes, the test checks answers and that rounds end, and `BenchmarkTrainingCycleOnProcesses` reports the counters.

## Sharing the machine

With every package at once, a machine of 32 cores had hundreds of runnable threads. Tests in virtual time do not mind that, but a client that keeps real time does.
CI now starts all of the former at once, at the lowest priority, and runs the others in turn beside them. The siege comes last. So its limit is checked only on a quiet machine,
although a starved one is how [the cost of long headers](../design/admission.md#long-headers-on-a-starved-machine) was found.

`go test ./...` runs eight packages at once on eight cores, and gives each ten minutes. We weighed three ways to keep within them, and built only the last.

| Way | Against |
|---|---|
| A lock that admits a few packages at a time | The wait counts: `go test` kills a package at eleven minutes, whatever it was doing |
| A lower priority for the heavy packages | On a busy desktop they would get a tenth of a share, and fail for that |
| **More and smaller packages** | Somebody must divide them as they grow. Three fault packages became seven, and then two more were divided |

Twenty whole runs on 8 cores at d4e674d took 14 to 22 minutes. These are the longest packages, each with seven others beside it:

| | `abandoned` | `races` | `storm` | `fs` | `drives` | `churn` | `stripe` | `stale` | `crowd` |
|---|---|---|---|---|---|---|---|---|---|
| Median, s | 383 | 375 | 367 | 323 | 293 | 281 | 274 | 273 | 231 |
| Slowest, s | over 600 | over 600 | 531 | 413 | 528 | 381 | 370 | 471 | 288 |

All twenty failed two tests, in the same way each time: the table of `test/stale` and the reference of `fs` had not followed a change to S3. Those were mended in e2e33a1 and 4ef7d4e.
Of four more runs at 1d2587a, three passed, in 12 to 14 minutes, and the fourth met the hang in `faults/mounts`. Two runs on 2 cores at e72d90d took 27 and 28 minutes, and failed only the siege.

The slowest machine lost 14 to 23% of its time to its host. After the last division we ran eight of the longest fault packages on it at once, and four still timed out, with no wrong answer.
Probably the clusters' background load alone fills such a machine, so that a race hardly advances. Dividing cannot help with that. Fewer clusters at a time should, as with `go test -p 4`, but that was not tried.

## Wrong guesses

The siege's honest client was once reset before it had sent a byte. We blamed its wait for a thread behind 10,000 attackers, and gave those a process of their own (e66950f).
Beside 48 busy loops, its slowest visit in `ClientsWithRights` took about 4.2 s either way, in 200 runs of each. The reset did not recur with either. So the test is as it was.

For `FrontendsKilled` we found one state that gave fsck's report, excused it (34c24df), and took that for the cause. The test failed again within ten runs.

## Twelve whole runs at 60fa887

They ran on 8 cores, half of them with ports 1024-65535, and nine passed. One slow machine timed out in `faults/directories`. Two of the six with the wide range failed
in `test/kept`, whose cluster needs fixed ports that other tests' connections had taken. It now runs in a network namespace of its own (383b391), and passed 20 of 20.
On a quiet machine of 32 cores, CI then took 11.5 and 11.3 minutes.

`test/restart` compared the bytes that two restarts read, and failed because each reads either 9 or 17 MiB, at both sizes. We first blamed the scrub, which had not begun.
The difference is exactly one segment, most likely a spare that is verified before it is closed. The limit now allows for one, and still fails if a restart verifies everything.

## What is left

- No twenty whole runs have yet passed at one commit, nor ten runs of the race checks on 32 cores. In ten runs on 8 cores at d4e674d, only that table failed.
- In a whole run on 8 cores, `storm`, `fs` and `drives` take about five minutes or more, and over ten on a slow machine.
- The siege on two cores, above.
- `RequestsHeldByAPartition` once saw an empty directory go after its DELETE was acked, at 0f42d24. That has not recurred, and its cause was not found.
- An ordinary run of a test in virtual time prints no seed that repeats it. `stress -exact` has to search for one, and finds none if the failure needs two threads.
