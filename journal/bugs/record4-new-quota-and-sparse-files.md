# RECORD4: a new quota did not bound sparse files

**Found by** a tester of 613619b0.

**How it showed.** Just after `shoal project add --quota 1MiB`, 16 truncations to 1 EiB all succeeded.

**Cause.** Until its next refresh, a front-end took a project that it did not know for one with no quota.

**Fix.** `mayGain` bounds the leaps in such a project at 1 PiB. Beyond that it tells the client to try again, since the project may have a larger quota, or none. To wait for the front-ends would have cost every `project add` 3 s.

**Price.** Growth of over 1 PiB in a new project waits for up to 2 s.

**Test.** `TestSparseFilesAreBoundedBeforeTheirQuotaHasBeenRead` in `test/projects`.
