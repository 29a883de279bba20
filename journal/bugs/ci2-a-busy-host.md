# CI2: CI failed on a busy host, with code that had passed it

**How it showed.** The host of a virtual machine took away a third to a half of its CPU time. `.ci/run` took 32 minutes instead of 15, and three tests failed. `test/stale` ran out of time.

**Cause.** There were several.

| What failed | Why |
|---|---|
| `TrainingCycleOnProcesses/s3`, `TrainingSurvives` | Bugs of the system, by all appearances: [HERD1](herd1-repeated-batch-of-deletes.md), [SLOW1](slow1-deletes-of-absent-keys-queue.md) and [SLOW2](slow2-deferred-key-of-a-batch.md). The runs' own messages were cut off |
| `RetransmissionsHappenOnce` | [The test was wrong](slow3-fault-tests-on-a-starved-machine.md) |
| `test/stale` | Its deadline was only twice what it takes at the lowest priority |
| `StatusFollowsTheClusterDown`, in a later run | Its killed front-end was evicted, and so forgotten, before status had looked |

**Fix.** Beside those, the checks' deadlines are longer. They only end hangs. And the checks in virtual time now run after those that keep real time.
They used to run beside them at a low priority, which means nothing to a host.

**Test.** None of its own. A machine like that can be imitated by a real-time thread on each core that spins for half of the time.

**Cost.** CI takes some minutes longer.
