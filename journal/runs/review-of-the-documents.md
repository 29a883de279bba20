# Weakened promises, and contradictions in the documents

The review of 613619b0 listed the promises that the documents had weakened since 7fcd523, by its own numbers, and seven contradictions. Both were settled by reading. Nothing was run for them.

## The promises

"Changelog" means that [the changelog](../../CHANGELOG.md#what-is-promised-more-narrowly) gives the reason, and what to do. An ID is one of [the known issues](../../docs/known-issues.md).

| Promise | How it was weakened | Now |
|---|---|---|
| P28 | A refusal needs no fault | Bugs RIVAL1 and ORDER2. The changelog has the general rule |
| P28 | A busy connection counts as old for 64 MiB | Changelog |
| P1, P5, P8, P9, P91 | Open bugs became what no server can promise | [Most are bugs again](review-of-the-limits.md), and that page says why the rest are not |
| P21 | A copy of a drive needs `shoal adopt` | Changelog |
| P32, P33 | Deletes get ENOSPC in a project with snapshots | Changelog |
| P95 | The held limit refuses overwrites | Changelog |
| P93 | A truncated multipart object counts at its former length | Changelog |
| P200 | A quota holds only once `project add` has returned | Changelog. After that it now [bounds sparse files too](../bugs/record4-new-quota-and-sparse-files.md) |
| P99 | A restore can be refused | Changelog |
| P208 | A restore may need `--resume` | Changelog |
| P34, P78 | Path style does not work under every host name | Changelog. [LIMIT20's fix](../bugs/limit20-unknown-host-names.md) narrowed it again, and has its own step there |
| P59 | A listing can get 503 | Bug SILT2 |
| P67 | A large copy's ETag may be no MD5 | Changelog |
| P75 | A request that gets `503 ServiceUnavailable` may have taken effect | Changelog. Where it still gets 403, that is KNOWN9 |
| P81 | Behind a slow link, a mount's change times out | Bug FUSE4 |
| P83 | A removed file is kept only for a while | Changelog. **It holds again** [through an outage of the cluster](../../docs/mount.md#a-file-that-is-removed-while-open) |
| P85 | Changes show within a second in which the machine runs | Changelog |
| P86 | `O_DIRECT` beside mappings can give EIO or SIGBUS | Changelog. False zeros after `fcntl` are LOG26 |
| P110 | A front-end's memory follows its machine | Changelog |
| P115 | Old clusters are refused | Changelog |
| P115 | A new mount refuses old front-ends | Changelog, for both releases |
| P116 | `tar` needs a project, and loses directories' mtimes and new hard links | **It holds again** [for hard links](../bugs/keeper1-backups-that-succeed-in-part.md). The changelog has the rest |
| P117 | rclone loses `Expires`, and an `mtime` that it cannot parse | Bug LIMIT14 |
| P25 | A long hold is not always noticed | **It holds again** where a front-end may not filter, since [none then starts, or keeps that connection](../bugs/limit19-guard-off-under-kubernetes.md). Behind a balancer it is EDGE1 |
| P26 | An S3 copy may be older than 115 s | Changelog, under the first release |
| P33 | With a trash, the delete of one name of several can get ENOSPC | The same |
| P65 | An implied directory can outlive its last key | The same |
| P76 | Sound data can give an I/O error | Bug FLINT1 |
| P81 | A change fails after an outage of 110 s | Bug MOUNT5 |
| P117 | rclone overwrites some names of user metadata | Bug LIMIT14 |

## The contradictions

| On | What the code does | Where |
|---|---|---|
| Which old clusters open | A front-end needs b52cb85's twelve features, which `shoal upgrade` can enable. That refuses only files in the form that some builds before ad61e82 wrote. The oldest build that a test upgrades is 7fcd523 | `cluster/map_retired.go`, `fs/format.go` |
| Deletes in a full cluster | They go on, or wait for room. From 90% of metadata on, three kinds are refused: any in a project with snapshots, that of a hard link into the trash, and that of a key that never existed | `runDelete`, `requireRoomForVersions`, `fs/trash.go`, `deleteAbsent` |
| When `SPACE_LOW` warns | At 90% of what status shows. For metadata that is a share of the 85% that may be filled, so it warns at 76.5% of the cells, and before any write is refused | `admin/space.go`, `FS.Usage` |
| The ways past a quota | One section of the manual named two, and another four. The list now has all that the known issues do | `fs/project_usage.go` |
| When an ETag is an MD5 | Exactly when it has no dash. A clone keeps its source's, or gets a random one with a dash | `s3/label.go`, `stageObjectCopy` |
| Handles into the trash | They are stale, except to a native mount while the file lingers | `Caller.canReach` |
| How `directory-leases` is enabled | `shoal upgrade` enables the leases. Only a format lets mounts know the key of the lanes, by which they choose a front-end for a name | `offerLeases`, `Map.SharesLaneKey` |
