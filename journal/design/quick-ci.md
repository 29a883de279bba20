# A CI that is quick, and repeats

*2027-01-10. In use.* The tests in virtual time run from one queue, a process to each, beside those that keep real time. All but those under the race detector repeat exactly.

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

**Not taken.** Leaving the simulated fabric uninstrumented saves 24% under the detector, but would hide races on an Op's buffers. Heartbeats and probes are 38% of the simulated messages,
but fewer would change what is tested. Formatting (3%), decoding the map (4%) and the collector (under 5%) are minor. Twelve minutes would need a second machine.

**The price.** A fixed order hides the rare bugs that chance used to find. So other orders run outside the gate, with `-seed`: 7 passed, without the simulation's three largest tests, the pairs and the layouts. And a host that rations a virtual machine as a whole
ignores the idle priority, so [there](../bugs/ci2-a-busy-host.md) the check `virtual` should run by itself.

## Sweeps that caught nothing

A sweep of pauses ends at the first that catches no Op. If that is its first, the test has paused nothing, and passes. Such a sweep now panics.

Of 964 tests, four then failed. Two were inner sweeps, which rightly have nothing to do at some steps of the outer one. The other two, `OthersFinishAMergeWhereverItPauses`
and `AnObserverWaitsOutAMerge`, **had been testing nothing:** a stale hint made `Tidy` return before its first Op. With the hint refreshed they pause a real merge, and pass.
