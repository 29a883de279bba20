# A CI that is quick, and repeats

*2027-01-10. In use.* The tests in virtual time run from one queue, a process to each, beside those that keep real time. They repeat exactly, also under the race detector.

**The problem.** CI took 40 minutes, and could fail on a commit that had just passed. Both kinds of failure had found real bugs, at 1 run in 130 and 1 in 540, but by luck and at the worst moment.
The review of 25d8cf4e counted the work at about 13,500 CPU-seconds, which is seven minutes of 32 cores. The rest was waiting:

- Seven checks each took every core, so their serial tests starved. `test/costs` needs 13 s, and took 271.
- `test/mount` has 451 s of tests that take turns, and mostly sleep.
- One test took about 1,100 s under the race detector, in one process.

## What each change gains

The minutes are the review's estimates. Its other figures were measured on three shared cores.

| Change | Measured | Minutes |
|---|---|---|
| `test/spread`: a process for each test, the longest first, and the largest divided | One thread in place of eight takes 14% less CPU | 8 |
| `test/mount` in four shares. Earlier releases are built with `-trimpath`, and so cached | 597 s became 165, with the same 251 verdicts | 7 |
| Virtual time runs beside real time, at idle priority | | 5 |
| Edits of the runtime's copy: larger first stacks, a clock that moves without a switch, huge pages, no record of WaitGroups | 12%, 11%, 10% and 4% of the CPU; 30% together, and little under the detector | 2 |
| Garbage is collected only while a bubble is idle | Long tests repeat | |

With 83 tests run twice, the events of 1,479 worlds in 1,552 had differed. Now those of none do, in 1,555.

| Whole runs on 32 cores | |
|---|---|
| A quiet machine, with much of the build cached | 15 min 15 s |
| No cache and no packages, while eight other builds ran | 21 min 53 s, of which the tests in virtual time took 19 min 45 s |
| With columns, the benchmark of long round trips and shedding added, and little else running | 20 min 55 s, with many seeds failing and replayed; then 19 min 30 s |
| With one-copy lookups, jobs and the new mount; no build cache, and other builds at idle priority | 25 min 23 s |
| With copies and pipelined updates too, and [the race suite mended](#the-race-suite); no build cache | 21 min 18 s beside other tests; then 19 min 49 s on a nearly quiet machine |

**Not taken.** Leaving the simulated fabric uninstrumented saves 24% under the detector, but would hide races on an Op's buffers. Heartbeats and probes are 38% of the simulated messages,
but fewer would change what is tested. Formatting (3%), decoding the map (4%) and the collector (under 5%) are minor. Twelve minutes would need a second machine.

**The price.** A fixed order hides the rare bugs that chance used to find. So other orders run outside the gate, with `-seed`: 7 passed, without the simulation's three largest tests, the pairs and the layouts. And a host that rations a virtual machine as a whole
ignores the idle priority, so [there](../bugs/ci2-a-busy-host.md) the check `virtual` should run by itself.

## The race suite

At first it kept Go's own scheduler and two threads, so it did not repeat. Two of its tests then failed a run that had passed just before. Each showed a real fault:

| Test | Failed | The cause |
|---|---|---|
| `AReaderHasABadBlockRepaired` | About 15% of runs | An open segment on a rotten drive was always verified after 1.26 s. The test passed only if it looked before the map had the blame. It now takes 0.26 s |
| `FabricBytesStayNearTheMinimum` | 19 runs of 120 took needless detours, and fetched up to 1.11 times their bytes | A read of one block takes a round trip, which was taken for the link's speed. A wait is now thought to be at most four times what has been seen. The worst of 300 runs fetches 1.03 |

The detector compares clocks, and needs no second thread. So that suite now runs on the edited runtime too. The old way remains as `-suites threads`, outside the gate, since only it can interleave two goroutines that do not block.

**Up to 72% of its time went to a leak in Go 1.26's compiler.** A promoted method that ends in a jump pushes a frame on the detector's stack, and nothing pops it. Every hit in a cache of pages calls one.
The detector hashes the whole stack for each new goroutine, so long tests were quadratic. `test/spread` now takes that one call out of its binaries.
`DiffsAgreeWithReadingEverything` fell from about 330 s of CPU to 53, and `NothingButDeletesSpendsTheReserve` from about 900 to 396.

An overlay may not replace a module's file. A copy of the module would have a new path in each run, and so spoil the build cache, and a mended compiler must be built first.
The first two guesses were wrong: that recovered panics leaked the frames, and then that it was a type of ours which embeds a session.

## Sweeps that caught nothing

A sweep of pauses ends at the first that catches no Op. If that is its first, the test has paused nothing, and passes. Such a sweep now panics.

Of 964 tests, four then failed. Two were inner sweeps, which rightly have nothing to do at some steps of the outer one. The other two, `OthersFinishAMergeWhereverItPauses`
and `AnObserverWaitsOutAMerge`, **had been testing nothing:** a stale hint made `Tidy` return before its first Op. With the hint refreshed they pause a real merge, and pass.
