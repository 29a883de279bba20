# KNOWN1, AUDIT1: a woken front-end overwrote whatever was sent within 350 ms after the request that it held

**How it showed.** Freeze a front-end, send it a PUT, put newer data through another 200 ms later, and thaw it: the newer, acked data was gone, 10 times of 10.
So too after a cut from the enclosures. The review of 7fcd523 found it, and so did its audit. After the first fix, a cut of 170 ms still undid 103 of the audit's changes,
and a front-end that woke within 350 ms of a request's arrival undid some.

**Cause.** `txn.Request` ignored every stamp before its deadline, however long it had been held since, and whatever had held it.

**Fix.** The grace now lasts only while a request is young. Once it is old, any conflicting stamp after its *cutoff* refuses it (rule 6 of `txn/request.go`).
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

**What is left.** A hold of under 40 ms, or under 150 ms on a contested record, after which the request commits within its 350 ms. A change within 2 ms of the request, plus what the two clocks differ by, [unless the hold was a stop of 250 ms](run11-clocks-that-differ.md).
A request that is only slow is the same as one that is held so briefly. One that lay unread with others behind it has 100 ms for those 2.
`AFrontendThatIsStoppedForAMomentOverwritesNothing`, `ASlowRequestOverwritesNothingWithinItsGrace` and `ARequestThatLayUnreadWithOthersBehindItOverwritesNothing` show these, and are marked as expected to fail.

**No fix left to try.** The bounds can be moved, at a price, but none can be made zero.

- *The clocks.* Suppose that A is paused before it reads request R, and that N goes through B. If N was sent just before R, then R must land, and if just after, it must not. All that A can learn of the order is two readings of two clocks.
  Within their error both cases look the same, so A must lose N in one, or refuse R in the other. A client that alternates between front-ends always sends R just after N. So R is refused after a stop that is surely one, but not whenever a drive is slow.
- *The length of the hold.* Every process waits for a processor, and every request for a drive. A pause that is no longer than those is in no way different, so to count it is to give no request any grace.
  That was tried. With 64 clients that rename onto one name, in simulation and with no fault, one was refused 42 times in a row, against 2. Each refusal costs Linux's client 5 s.
- *The wait in the socket.* The kernel joins packets that wait together, and keeps only the last one's time. All that is known of an earlier request is that it came after the socket was last empty.
  To take that for its cutoff would refuse it for what its own client had just done on another connection, at every try.
- *Giving way* acks an overtaken request without writing it, as a PUT already does for a rival PUT. That spares a refusal, but only where nobody can tell that the request did not come first. It does not hold for a
  rename, a create, a truncate or anything with a condition, and those alone would starve as above. And to give way by the stamps alone [would lose acked writes](pulse4-slow-put.md).
