# BUCKET11, BUCKET15: an acked DELETE below a link left its key, and a listing of snapshots missed a delimiter

**Found by** the review of 613619b0.

| | How it showed | Cause | Fix |
|---|---|---|---|
| BUCKET11 | `latest` is a link to a directory. A DELETE of `latest/logs/` got 204, and the key stayed | `refuseIfLinked` looked only for regular files | It also refuses a marked directory's key, with `409 KeyIsLinked` |
| BUCKET15 | The prefix `.snapshot/` and the delimiter `/part-` gave keys in place of a common prefix | Each snapshot is listed with a longer prefix, so the search for the delimiter began too late | The search begins at the end of the client's prefix |

**Tests.** `internal/s3`: `ADirectorysKeyIsNotDeletedThroughALink`, `ADelimiterMayBeginInASnapshotsName`.
