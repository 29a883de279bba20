# LOG39: beyond about 150 front-ends, a quota takes over 10 s to bite

**Found by** the review of 613619b0. It has only been read.

**Cause.** [Usage is summed](../design/usage.md) more slowly as front-ends are added.

**It is open.** No fix has been built. It has no marked test.
