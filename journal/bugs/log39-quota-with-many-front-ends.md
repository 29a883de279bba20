# LOG39: beyond about 150 front-ends, a quota takes over 10 s to bite

**Found by** the review of 613619b0.

**Cause.** [Usage is summed](../design/usage.md) more slowly as front-ends are added.

**It is open.** No fix has been built.

**Marked test.** `TestAQuotaBitesInTimeWithVeryManyFrontends` in `test/projects`. With 270 front-ends it took 14 s, in virtual time.
