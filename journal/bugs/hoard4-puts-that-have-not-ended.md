# HOARD4: PUTs that have not ended count towards no quota

**Found by** the review of 613619b0.

**How it showed.** About 20 open PUTs took 1,711 of 1,762 MiB under a quota of 100 MiB, while `du` said 0. Another team was then refused.

**Cause.** A draft's inode has no project and no size until it gets its name.

**It is open.** Two fixes were considered.

| Option | Its trap |
|---|---|
| Count a draft's bytes as it grows | A PUT that crosses the quota would then refuse itself, after its body has been sent |
| Bound a project's open PUTs on each front-end | Honest parallel overwrites near the quota would be refused, and the bound grows with the front-ends |

[A patch](hoard4-count-drafts.patch) builds the first, with no new format. It avoids the trap by letting through a draft that was first counted while its project had room. A draft is cut short only if the others take the project to twice its quota.
Its two tests in the simulation pass. It has not been tried through S3, with parts, with copies or with retries, and so it has not been applied. A copy must be charged to its target's project, which the patch does not check.

**Test.** `test/projects`: `APutThatHasNotEndedCountsTowardsTheQuota` is marked.
