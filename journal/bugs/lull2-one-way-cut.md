# LULL2: a cut of the front-end's packets alone went unnoticed, and a call that it held overwrote newer data

**How it showed.** A front-end's packets to one client were lost for 1.5 to 4 s. One small call got through, and the next waited in the client's socket until the cut had ended. It then undid a newer, acked change, in nine cases of nine.
Found by the author of the fix for [LULL1](lull1-back-off-through-two-cuts.md), on real processes.

**Cause.** The client kept sending its first call again, and the kernel took each copy for a sign of life. So it sent no keep-alive that could be missed, or only much later, and the cut was dated from the last copy.

**Fix.** A connection is in doubt if its client repeats a packet, and no byte has got through either way for 1.25 s (`arrival/backoff.go`). Its requests are dated from the last new byte.

**Tests.** `internal/arrival`: `ARequestBehindOneThatIsNeverAcknowledgedStaysOld`, `ARepetitionAgesNothingOnceTheClientHasHadAnAnswer`, `AKeepAliveThatRepeatsAByteAgesNothing`.
`faults/abandoned`: `BackOffThroughAOneWayCutOverwritesNothing`, which needs `-back-off`.

**Cost.** A busy connection's counters are read four times a second, where it was about once. Speed was not measured. No format changes.
