# LOG22: removed files that are held only now and then escape a quota

**Found by** the review of 613619b0. No stock mount does it.

**Cause.** A file that is in its grace, and not held, [counts for nobody](../design/held-bytes.md).

**It is open.** No fix has been built.

**Marked test.** `TestFilesThatAreHeldNowAndThenCountTowardsAQuota` in `test/projects`.
