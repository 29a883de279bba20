# DIFF1: a diff of objects missed links while its project was renamed

**Found by** a tester of 613619b0, by reading. Another then showed it on real processes, as DEEP2.

**Cause.** It follows each symbolic link by its key, which starts with the project's path. After a rename both versions seemed to lead nowhere, and so to be alike. A backup would have kept the old bytes.

**Fix.** It fails unless the entries on the project's path are the same afterwards. So does `snapshot check-links`.

**Test.** `TestADiffOfObjectsMissesNoLinkWhileItsProjectIsRenamed` in `test/projects`.
