# OPS9: status was healthy while only one more drive could go

**How it showed.** A drive that could not vouch for its contents was being drained. Status said "HEALTHY Serving. Any 1 more drive can be lost", and exited with 0. The review of 7fcd523 found it.

**Cause.** Strips on a draining drive are moved and not verified. They lowered the count of drives, but made no problem.

**Fix.** Status reports `REDUNDANCY_REDUCED` whenever fewer than two drives could be lost without losing data.

**Test.** `internal/admin`: the fault "a draining drive is doubted", in `assess_test.go`.

**Cost.** None.
