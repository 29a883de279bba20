# BUCKET10, BUCKET13, HOARD3, ROOM4, PUB9: four ways led round a quota, and it refused a change that added nothing

**Found by** the review of 613619b0.

| | How it showed | Cause | Fix |
|---|---|---|---|
| BUCKET10 | `rclone purge` and `rclone copy` left a bucket with no quota and no trash | Its owner could remove a project's top | Only root can, over any protocol |
| BUCKET13 | An upload outlived its project, and obeyed no quota in the next one at that path | An adoption passed over uploads that had any project | It takes all whose keys lead into it |
| HOARD3 | A quota of 100 MiB took 1.7 GiB, in the holes of one file | Any write within a file's length went on | A file with holes cannot be written while the project is past its quota by more than that quota and by more than 1 GiB. Less is let through, so that a file which has just crossed the quota can be finished |
| ROOM4 | During a long `shoal clone`, `du` said 0, and no quota bit | A tool's session counted its changes only at its end | A clone counts them, and reads the quotas, as it goes |
| PUB9 | At the quota, an attribute could not get a value of the same length | Only a smaller size was spared | That is an overwrite, which only the limit on held bytes refuses |

**Price.** `rclone purge` of a project ends with an error. A sparse file that is far longer than its quota can no longer be used.

**Tests.** `internal/s3`: `ATeamCannotRemoveItsProject`. `test/projects`: `evasion_test.go`, and `ExtendedAttributesCountTowardsTheQuota`.

**Left.** Over NFS or a mount, a team that may write above its project can still rename the top, and make a new directory under its name (`ATeamCannotShedItsQuotaByARename` is marked). An upload keeps its project if another is renamed into its path.
Holes can take a project to twice its quota, or 1 GiB beyond it. `du` stands still during a long `trash restore` or `trash empty`.
