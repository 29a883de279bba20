# SKIFF1: after two pauses of a front-end's virtual machine, a held PUT overwrote a newer one

Found by a tester of the fixes, with a front-end in QEMU.

**How it showed.** The machine was paused for 3.6 s, ran for 1.4 s, and was paused for 2.1 s. Its clock stood still, and its packets were lost.
PUTs that were sent as the first pause began arrived after 13.5 s, and undid newer ones in eight cases of eight.

**Cause.** The fix of [LULL1](lull1-back-off-through-two-cuts.md) joined such a pause to a cut, but not to another pause. So the wait for a retransmission went by the second pause alone.

**Fix** (`sawPause`, in `arrival/history.go`). If a client may still be backing off from one pause when the next begins, its connection is in doubt from the start of the first.
To join the pauses in `cluster.Leap` would age the requests of new connections too, and a machine that is paused again and again would then serve nobody.

**Tests.** `internal/arrival`: `ARequestThatBacksOffThroughTwoUnseenPausesStaysOld`, `UnseenPausesThatAreFarApartPutNoConnectionInDoubt`.
The tester's two schedules were run again in QEMU. [SURF1](surf1-large-packets-are-lost.md)'s sieve cures them too, so it was taken out for that. Each lost eight objects of eight without this fix, and none with it.

**Cost.** After two pauses in quick succession, or two steps of the enclosures' clocks, a front-end's connections are in doubt. No format changes.

**A gap in that fix,** found by reading. Connections were told of a pause up to 50 ms after the session had found it, and a request that arrived in between was dated from the start of that pause alone.
Now the watchdog asks the session at each read (`FollowPauses`), which costs three atomic loads. `ARequestThatComesJustAsASecondPauseIsFoundStaysOld` shows it. That case was not run in QEMU.
