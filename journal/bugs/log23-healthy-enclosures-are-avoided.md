# LOG23: on starved hosts, healthy enclosures can be avoided

**Found by** the review of 613619b0. It was seen in [the runs at size](../runs/at-size.md).

**Cause.** Each host stalls at times of its own, so a trial can find one far slower than the others.

**It is open.** No fix has been built. `scripts/open-bugs.sh LOG23` runs its marked test.
