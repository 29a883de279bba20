# HOARD4: PUTs that had not ended counted towards no quota

**Found by** the review of 613619b0.

**How it showed.** About 20 open PUTs took 1,711 of 1,762 MiB under a quota of 100 MiB, while `du` said 0. Another team was then refused.

**Cause.** A draft's inode had no project and no size until it got its name.

| Option | Its trap |
|---|---|
| **Count a draft's bytes as it grows** | Chosen. A PUT that crosses the quota would refuse itself, after its body has been sent |
| Bound a project's open PUTs on each front-end | Honest parallel overwrites near the quota would be refused, and the bound grows with the front-ends |
| Count drafts among the held bytes | 25d8cf4e would count the same inode among the files, so the two builds would correct each other's tallies |

**Fix.** `fs/project_drafts.go`. A draft's inode is written after 32 MiB or 5 s. It now names its project, if that has a quota, and has the length so far. That needs no new format.
A draft that began while its project had room is let through at its end. It is cut short only if the rest of the project reaches twice the quota.
A copy is charged to its target's project. A snapshot does not hold a draft, although that now names its project.

**A wrong step.** The first version asked whether the project had room when the draft was first counted. By then the other PUTs of its checkpoint could have filled it.

**Price.** While a job replaces its files by long PUTs, the old and the new count together, as they do for multipart uploads. Near the quota, a PUT that starts late [can then be refused](sharing1-long-overwrites-near-a-quota.md).
The draft of a front-end that has died counts until the sweep frees it. Each batch of 32 MiB rewrites the inode, along with its extents.

**Tests.** `test/projects/draft_test.go` and `internal/s3/quota_test.go`.
