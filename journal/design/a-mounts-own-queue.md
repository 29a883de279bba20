# A mount's own queue

*2027-01-10. In force.* While most front-ends are slow to answer a mount's pings, a silent one gets four times the median ping, and not only 0.75 s. `internal/mount/pool/congestion.go` has the rule.

## The problem

On 128 machines, restores through mounts took three times their limit, and waited for client machines whose hosts withheld half of their time.
[The trace](samples-beside-a-save.md#the-trace) showed reads waiting 3 to 4 s there for [the window](least-backlog.md), which stayed at its least, 12.

**Wrong guess:** that the window was too narrow. With 48, two restores took 56 and 33 s. Those machines could take no more bytes, so the rest only queued on the way in, and the pings behind them.
A mount then gave up healthy front-ends, threw away their reads, made new connections through the same queue, and asked again.

| The worst client machine, in two rounds | Window of 12 | Of 48 |
|---|---|---|
| Front-ends given up | 257 | 5,283 |
| Long reads that were thrown away | 150 of 6,542 | 10,196 of 17,285 |
| An answered ping's mean time in a restore, ms | 200 to 500 | 300 to 600 |

So the window stays. But any mount behind a long queue of its own can begin that circle.

## The options

| Option | |
|---|---|
| A longer silence for all | Every freeze would cost every job that much more. Not built |
| Go by the slowest recent ping | One slow front-end would put off the verdict on a frozen one. Not built |
| Go by the median ping | Prompt front-ends are never pinged, so a few slow ones would make that. Not built |
| **The median of the front-ends that have answered anything in 2 s, with 0 for one that needed no ping** | Chosen. It takes four of them, so nothing changes for a cluster of four or fewer. The limit stays 10 s |

To give up later costs only time. It cannot make a change land twice or late, which rests on dates.

These are from `test/shaped/run.py` with 16 front-ends and four mounts, edited to hold the client's link to 20 MB/s. The restore is of 256 MiB, which needs 13.4 s. Each figure is one run.

| The link's buffer, s | Front-ends given up: before; now | Restore, s |
|---|---|---|
| 0.5 | 1; 0 | 15.3; 15.2 |
| 1.2 | 166; 1 | 18.5; 15.2 |
| 2.5 | 82; 2 | 16.0; 15.0 |

## What it costs when a front-end does fail

Ten front-ends served two mounts, one of each build, behind one link of 10 MB/s that their streams kept full. Twelve threads in each called `stat`. Four front-ends failed in turn: frozen, cut off, killed and frozen.
Each row is one run, on a busy machine.

| The link's buffer, s | Streams | Slowest `stat` in the four faults, s: before; now | With no fault |
|---|---|---|---|
| 0.05 | Read | 1.0; 1.1 | 0.4; 0.5 |
| 0.5 | Read | 2.6; 2.4 | 1.6; 1.7 |
| 0.5 | Written | 1.8; 2.6 | 1.3; 1.3 |
| 2.5 | Read | 3.2; 4.7 | 1.6; 1.8 |
| 2.5 | Written | 1.7; 1.4 | 2.0; 1.5 |

So a full link with a short queue costs nothing, and a long queue up to a second and a half more. The new mount held a lock throughout, and kept it.

## What is left

- It has not been measured on many machines. With the window of 12, it can spare the worst machine there only 2% of its reads. That machine's restore still takes as long as its CPU needs.
- If every ping becomes slower than 0.65 s at once, none is answered in time to show that.
- Samples wait in the same queue, and behind that link took up to 11 s during the restore. A window that could shrink below 12 might help. It was not tried.
