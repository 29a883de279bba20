# KNOWN1, AUDIT1: a woken front-end overwrote whatever was sent within 350 ms after the request that it held

**How it showed.** Freeze a front-end, send it a PUT, put newer data through another 200 ms later, and thaw it: the newer, acked data was gone, 10 times of 10.
So too after a cut from the enclosures. The review of 7fcd523 found it, and so did its audit.

**Cause.** `txn.Request` ignored every stamp before its deadline, however long it had been held since.

**Fix.** The grace now lasts only while a request is young. Once it is 350 ms old, any conflicting stamp after its *cutoff* refuses it (rule 6 of `txn/request.go`).

| The request | Its cutoff | Why no sooner |
|---|---|---|
| Was read promptly | 10 ms after its own stamp | A PUT that queued with a DELETE was refused for a few microseconds between two clocks |
| Was read late | 100 ms after its arrival | An idle connection looks 50 ms old, and its own earlier calls are unsigned |
| Lay in its socket during a stop of 250 ms | Its arrival | |

After a stop of 1.5 s [everything that was held is refused](known9-refused-call-takes-effect.md). The rename of a directory needs [a claim](known5-rename-of-a-dead-front-end.md) too.

**Tests.** `internal/fs`: `APausedRequestKeepsWhatCameJustAfter`, `APausedRequestUndoesNoChangeThatItOnlyDependsOn`, `AStoppedFrontendKeepsWhatCameAMomentAfterAnUnreadRequest`.
`faults/abandoned`: `AWokenFrontendKeepsWhatCameJustAfterItsRequest`. The simulation tells its front-ends of half of their freezes.

**Cost.** Under overload, more of the requests that replace the same thing are refused, and sent again. Not measured. No format changes.

**What is left.** A request that commits within 350 ms of its arrival is still not refused. So the audit's cut from the enclosures of 170 ms still undoes newer changes. To narrow that means refusing
honest requests on every hot key, and was not tried here. Gaps below the cutoff, plus what the two clocks differ by, remain for longer holds.
