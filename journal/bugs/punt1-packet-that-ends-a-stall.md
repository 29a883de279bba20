# PUNT1: a client that read on after a pause hid the loss of its request, which overwrote newer data

Found by a tester of the fix for [YAWL1](yawl1-sieve-drops-a-window-update.md), which caused it.

**How it showed.** S3 clients had left the reply to a GET unread for 4 s. Each sent a PUT behind it, on a path that lost large packets for 5 s, and then read on.
Of 160 newer objects that were put elsewhere meanwhile, 15 were overwritten. Before that fix, none were.

**Cause.** The check that makes a stalled client's sieve strict again runs while that client's acknowledgements pour in. The kernel gives their age in jiffies,
so the last that got through could seem to have passed the strict sieve. That counted as proof that nothing was missing, and the lost PUT was dated from then.

**Fix** (`arrival/missing.go`). After a stall, the client's packets count as proof only from the second check.

**Test.** `internal/arrival`: `APacketThatEndedAStallDoesNotProveThatNothingIsMissing`. In the tester's case, none of the 160 is now overwritten.

**Cost.** By reading, a loss that begins within about two seconds of the end of a stall dates its requests from before the stall. No format changes.
