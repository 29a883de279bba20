# KNOWN1, AUDIT1: a woken front-end overwrote whatever was sent within 350 ms after the request that it held

**Fixed.** The grace [has been removed](#the-end-of-the-grace). What comes before that section tells of the earlier attempts to narrow it.
The two margins that it left have gone since: see [ORDER1](order1-write-just-after-a-removal.md) and [ORDER4](order4-doubt-between-own-requests.md).

**How it showed.** Freeze a front-end, send it a PUT, put newer data through another 200 ms later, and thaw it: the newer, acked data was gone, 10 times of 10.
So too after a cut from the enclosures. The review of 7fcd523 found it, and so did its audit. After the first fix, a cut of 170 ms still undid 103 of the audit's changes,
and a front-end that woke within 350 ms of a request's arrival undid some.

**Cause.** `txn.Request` ignored every stamp before its deadline, however long it had been held since, and whatever had held it.

**The first fixes.** The grace lasted only while a request is young. Once it is old, any conflicting stamp after its *cutoff* refuses it (rule 6 of `txn/request.go`).
It is old after 350 ms, or as soon as its front-end has been *held* since it arrived. `arrival.Watchdog` knows of three kinds of hold.

| The front-end | Is found to be held when |
|---|---|
| Is paused | The process has given no sign of life for 40 ms |
| Is cut off from an enclosure | A connection of the fabric that is owed an answer has been silent for 40 ms |
| Is cut off from its clients | [Two probes are lost](known2-cut-off-from-clients.md) |

| The request | Its cutoff | Why no sooner |
|---|---|---|
| Was read promptly, or had nothing behind it in its socket | 2 ms after its own stamp | A PUT that queued with a DELETE was refused for a few microseconds between two clocks |
| Was read late, with later requests behind it | 100 ms after its arrival | An idle connection looks 50 ms old, and its own earlier calls are unsigned |
| Lay in its socket during a stop | 2 ms after its arrival, or after the stop began | The same. After a stop of under 150 ms the kernel's timestamp gives its arrival, so that it is not refused for what its client did just before |

A request is stamped by when the kernel received the last packet that was read with it, and not by when it is taken up (`arrival.Conn.ReceivedBy`). So it gains nothing by a wait for memory, for its key or to be accepted.
Before that, one run of `stale` in four had a completion land on a WRITE that was sent 80 ms after it. At first only S3 bodies were stamped so, and only to 10 ms.
A delete that finds its key absent now always leaves its own stamp. One from the 50 ms before used to do, and let a PUT that was held between the two land.
After a stop of 1.5 s [everything that was held is refused](known9-refused-call-takes-effect.md). The rename of a directory needs [a claim](known5-rename-of-a-dead-front-end.md) too.

**A wrong guess.** At first every hold of 40 ms counted. But a front-end that is short of CPU is held all the time, and in the audit one of 64 renames onto one name then took 15 s and 23 tries.
So a record on which a brief hold has caused a refusal is *contested* for 8 s, and for later requests only a hold of 150 ms counts there (`txn/contested.go`). The slowest then took 6.4 s and 2 tries, on five cores that ran another part too.

**Tests.** `internal/fs`: `ABrieflyStoppedFrontendOverwritesNothing`, `APutThatIsHeldBetweenTwoDeletesUndoesNeither`, `ARequestThatIsAlwaysHeldBrieflyGetsThroughAtItsSecondTry`, `APausedRequestKeepsWhatCameJustAfter`.
`internal/s3`: `ARequestThatIsTakenUpLateUndoesNothingThatCameJustAfterIt`. `internal/nfs/rpc`: `ACallThatLayUnreadIsKnownToHaveComeLongBefore`.
`faults/abandoned`: `ABrieflyFrozenFrontendKeepsWhatCameAfterItsRequest`, `AWokenFrontendKeepsWhatCameJustAfterItsRequest`. `test/lan`: `AFrontendThatIsBrieflyCutOffOverwritesNothing`, which needs `-long`.
The audit's parts `stale`, `held`, `races`, `frontends` and `cutoff` found no other breach.

**Cost.** Under overload, or beside slow drives, more of the requests that replace the same thing are refused, and sent again. The first copy of a move into `.trash`, or of the rename of a directory that S3 is using, is refused if a sync takes 40 ms.
The training cycle, with 1,000 writers on 16 front-ends and five cores, had no request refused, and took as long as before. An idle front-end wakes 100 times a second, not 20. A socket that has been quiet for 1 ms is read with `recvmsg`. No format changes.

**What those left.** A hold of under 40 ms, or under 150 ms on a contested record, after which the request committed within its 350 ms. A change within 2 ms of the request, or 50 ms if that change was refused.
This entry then said that no fix was left. It had shown a price, and not an impossibility: a server may always refuse.

## The end of the grace

A request of any age is now refused if it meets a later stamp. `contested.go` has gone. So have these margins and short cuts:

| What | Why it could go |
|---|---|
| 2 ms after a request's own stamp | A clock is read to within half a round trip to the enclosures, and a commit takes a whole one. So a client's next request is later than its last by any two clocks |
| One merged stamp stood for those of the next 50 ms | A stamp still stands for all earlier ones, so each swap lets a whole crowd go |
| Bytes that had waited under 1 ms were dated by their read | Every read now takes the kernel's date |
| A young request did not look at dead ends, at a bucket's uploads, or at a busy directory's entries | It does now |
| A PUT could give way to one that had arrived up to 350 ms earlier | It gives way only to a later one |

**A wrong guess.** With no margin at all, a test on a starved machine had a client refused for its own last request. Its front-end had just joined, and had set its clock by slow answers.
So the margin is now what the session has measured: half of its best round trips, less 0.2 ms. On a healthy local network that is nothing.
The 2 ms had also hidden that two requests of one packet got different stamps if the clock was corrected between their starts. A cutoff now allows for any correction since its request arrived.

**The rename of a directory** that S3 is using still has 350 ms in which to claim it, since the keys below leave it no stamp to meet. That replaces nothing. The rename writes only the two names, the inodes that they mean and those
of their directories, and any later stamp on one of those refuses it. A change below that came meanwhile is moved with the directory, whole. It had been acked before the claim, and so before the rename.
The rename used to stamp the old name 350 ms ahead, to stop held changes whose stoppers it had moved away. With no grace that would refuse its own client's next request. It now stamps the time of its claim.
That time is guessed a little ahead, and the rename waits for it. At first it waited after its decision. Whoever saw the rename sooner was then refused, and so was its own client if the clock was corrected during the wait.
It now waits before the decision. That at first let readers abort a rename that had been slow for 100 ms, as seven pairs of `test/stale -scenes 0` showed. So its claim asks them to outwait that time too.

**A move into `.trash`** did overwrite. It deleted whatever had been written in its tree until 100 ms after its commit, which could be 350 ms after its arrival, or 30 s for a repetition.
It now spares all that has changed since 100 ms after its arrival, however long it was held. Those 100 ms are the bound on the clocks' error. The measured error is not used, since this is judged after the ack:
a mistake could not be answered with a refusal, and would bring back a tree that had been removed. `test/projects`: `ABrieflyHeldRemovalSparesWhatCameAfterIt`.

**Tests.** `internal/fs`: `AFrontendThatIsStoppedForAMomentOverwritesNothing`, `ASlowRequestOverwritesNothing`, `ARequestOverwritesNothingThatCameAMillisecondLater`,
`ARequestThatIsHeldBetweenTwoRefusalsUndoesNeither`, `AYoungRenameOfADirectoryOverwritesNothing`.

**Price.** Of two requests that replace the same thing at once, the earlier is refused if it commits second. A change by key watches one more record for each directory above its own.
A SETATTR of a busy directory's mtime always fences its entries.

## Proof of what is left

*The clocks.* R reaches front-end A, and N reaches B. In one run N comes just before R, and B's clock is a little ahead. In the other N comes just after R, and B's clock is as much behind as makes its reading the same.
If the difference is less than the round trips by which the clocks are set can show, every reading and every message is the same in both runs. In the first R is the newer, and a server that refuses it must refuse each copy that is timed likewise.
So some R is served, and in the second run it replaces a change that came after it.

*Pipelined calls.* A's socket is empty at 0 ms, and is next read at 90 ms. It then holds R and a later call, which came at 80 ms. Linux has joined their packets, and kept only the date of 80 ms. N reached B at 40 ms, and has been acked.
In one run R came at 10 ms, and in the other at 70 ms, as the next step of the program that sent N. A reads the same bytes with the same date. The second run is what any busy client with two connections does all day, so R must be served.
`ARequestThatLayUnreadWithOthersBehindItOverwritesNothing` is the first run, and stays marked. The doubt is bounded: R counts as having come no later than 100 ms after the socket was empty, or than the start of any stop.

**Two things had leant on the margin of 2 ms.** The tickets of renames were jittered by up to 100 µs, so a later rename could go first and refuse an earlier one. A client was then refused twice in
2 of 66 runs of `TestRenamesOntoOneNameThroughManyFrontendsDoNotStarve`. The jitter is now under a stamp's own unit, and none of 200 runs failed.
And a test of pruning gave two requests on two front-ends one instant, and failed in 15 runs of 100. They are concurrent by the new definition, so its delete now comes 1 ms earlier.

## LIMIT23: an attempt to refuse what is left

The review of 613619b0 pointed out that a server may refuse R in both runs, if its repetition passes. [The patch](limit23-earliest-arrival.patch) puts every cutoff at the earliest possible arrival, less the 100 ms by which clocks may differ.
With it the marked test passes. But a client is then refused for its own last change, unless that came on the same connection. One client put one key 100 times, each after the last ack, on real processes and three busy cores:

| Its connections | Refused without the patch | With it |
|---|---|---|
| One | 0 | 0 |
| Two in turn, to one front-end | 0 | 45 |
| Two in turn, to two front-ends | 0 | 36 |

A DELETE straight after a PUT was refused too. Linux sleeps for 5 s after each such refusal. By reasoning, a name that anybody changes ten times a second could be changed by nobody else.
So it was not kept. Half of it was not tried alone: the earliest arrival with no margin for the clocks, which would cover only pipelined calls.
