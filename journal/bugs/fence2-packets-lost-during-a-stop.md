# FENCE2: a paused machine whose clock went on still overwrote newer data

**How it showed.** A front-end was stopped for 3 s, and its packets were lost. It woke to empty sockets. TCP then retransmitted the abandoned requests, which seemed new. The review of 7fcd523 found it, with QEMU and on real processes.

**Cause.** Nothing told `arrival` that the process had been away.

**Fix.** A watchdog records each stop (`arrival/watchdog.go`). After one of 500 ms, every older connection is [in doubt](known2-cut-off-from-clients.md) for as long again, and half a second more.

A prototype reset connections and refused all that it held after any stop of 500 ms. That made WRITEs happen twice (FENCE1), and a throttled front-end finish no upload (FENCE8).
So a stop only changes dates, until it has lasted 1.5 s. An NFS connection is closed only if its doubt lasts, and only once its other calls have been answered.

**Tests.** `faults/abandoned`: `RequestsThatALinkLostForSomeSecondsStayOld`, and `AStopMakesNoWriteHappenTwice` as a guard. `internal/arrival`: `RequestsThatWereLostDuringAStopAreDatedFromBeforeIt`, `WhoeverAsksFirstFindsAStop`.

**Cost.** After a stop, S3 clients reconnect, and NFS clients may have changes refused, for which Linux sleeps 5 s. After a stop of 1.5 s that is so of every change, for as long again and half a second. Not measured.
