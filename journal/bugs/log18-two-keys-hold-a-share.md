# LOG18: two access keys can hold a part of a front-end's memory

**Found by** the review of 613619b0.

**Cause.** [The limit](../design/admission.md) is for each key. Two can hold the whole of one share, for as long as each transfer moves 128 KiB a second.

**A fix to try.** A limit for the sum.

**It is open.** No fix has been built. `scripts/open-bugs.sh LOG18` runs its marked test.
