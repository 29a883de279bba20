# KNOWN3, CORE2: a front-end whose virtual machine was paused overwrote newer data

**How it showed.** QEMU was stopped for 1.5 s while clients wrote newer bytes elsewhere. Afterwards 21 of 24 acked writes were overwritten. The review of 7fcd523 found it there, and in simulation.

**Cause.** A request's age was by the local clock, which stands still in such a pause. It met the newer stamp, but believed that it was young.

**Fix.** The session notes when the enclosures' time leaps by 200 ms against its own (`cluster/session_leap.go`). That refuses every request in flight. For as long again as the pause, new ones are dated from before it,
since their packets may have been lost. A request that meets a stamp from the future first has most enclosures asked the time, so it cannot commit before the leap is found (`txn/away.go`).
Simply to refuse such a request would have made a record unwritable for as long as its stamp was ahead.

**Tests.** `internal/fs`: `AFrontendWhoseMachineWasPausedOverwritesNothing`, `ARequestThatWasSentToAPausedMachineOverwritesNothing`. They play the pause as a leap of the enclosures' clocks. QEMU was not run again.

**Cost.** A round of probes, which requests share, for one that meets a stamp over 10 ms ahead. When the enclosures' clocks are set forward, conflicting requests are refused for up to 11 s. Not measured.
