# DEEP1: after an outage, lifecycle rules rested for a hundred times its length

**Found by** the tester of the core, by reading.

**Cause.** A bucket's rest was a multiple of its last walk's time, which included any wait for the hardware. So 20 s of that kept the rules away for half an hour.

**Fix.** A walk counts as having taken at most a millisecond for each key that it listed, and ten for each that it deleted.

**Test.** `internal/lifecycle`: `AWalkThatWasHeldUpIsNoReasonForALongRest`.
