# PULSE4: a PUT that had been given up landed on one that was sent 145 ms after it

**How it showed.** Once in 385,880 operations of the audit, on an overloaded machine, while the front-end's answers to its clients were being dropped. Found by the second tester of the core.

**Cause,** from the record's times: [KNOWN1](known1-grace-of-a-held-request.md). The PUT committed within its grace.

**Fix.** KNOWN1's, which takes the grace away if the front-end was stopped, or got no answer from an enclosure, for 40 ms. The record does not say whether this one was. Two runs of that part have found no breach since.
A front-end that is only slow keeps its grace, as KNOWN1's row says.

**Tried, and taken out.** A slow PUT was acked without writing if its key had been written over 100 ms after its arrival. That cost no refusal. But [clocks can differ by more](run11-clocks-that-differ.md), and then it would drop
an acked PUT that came after the other, with no fault at all. With a margin of 300 ms it would gain nothing on the grace.

**Test.** `internal/fs`: `ABrieflyStoppedFrontendOverwritesNothing`.
