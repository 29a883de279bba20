# LOG49: no test failed without the commit wait

**Found by** [the audit of the features](../runs/audit-of-the-features.md), in which `SkewedClocksReorderNothing` passed on a build without that wait.

**Cause.** The wait covers a session's doubt about the enclosures' time, which comes from slow round trips. That test skews the enclosures' clocks, but its links are quick, so the doubt is tiny.

**Fix.** `TestWhatFollowsAnAckIsDatedLaterOnEveryFrontEnd`, in `txn`, lets a front-end join over a slow link that then becomes quick. It fails without the wait.

**What is left.** `SkewedClocksReorderNothing` is unchanged, so no test on real processes guards the wait.
