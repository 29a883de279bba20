# LOG36: status says "damaged" for good once a page has been written off

**Found by** the review of 613619b0. It has been reproduced in simulation, and takes three faults in one page.

**Cause.** Nothing mends a page that [has been written off](core10-lost-page-stops-a-rebuild.md).

**It is open.** No fix has been built. `scripts/open-bugs.sh LOG36` runs its marked test.
