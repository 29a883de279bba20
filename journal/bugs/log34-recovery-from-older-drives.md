# LOG34: a cluster that is recovered from drives older than its upgrade forgets its features

**Found by** the review of 613619b0. It has been reproduced in simulation.

**Cause.** [A recovery learns the features from the drives](crew4-recovery-forgets-features.md), and none of those has them.

**It is open.** No fix has been built. `scripts/open-bugs.sh LOG34` runs its marked test.
