# KEEPER1, WEEK3, KEEPER2, LIMIT14: the backup recipes succeeded, and had copied nothing, or a part

**Found by** the review of 613619b0.

| How it showed | Cause | Fix |
|---|---|---|
| With `TOP=/vision/`, the rclone recipe copied nothing | `vision//.snapshot` lists as empty | The recipe cleans the path |
| So it did if the snapshot was missing, and it copied a part if that was deleted meanwhile | A missing snapshot listed as empty, and rclone passes over listed keys that get 404 | Such a listing now fails. A later backup also checks that the snapshot is the same before and after, and that rclone can list it |
| Keys of about 1,000 bytes were left out | `.snapshot/NAME/` counted towards the 1,024 bytes | Reads do not count it |
| A link to a file outside the project was left out | No link is followed out of a snapshot | The recipe ends with `shoal snapshot check-links`, which names them and fails |
| tar restored a new hard link as a copy | The diff had only the new name | It has all the names of a file that it sends |
| tar restored an attribute that a directory had lost | tar removes none from a directory that exists | The backup keeps its list of paths, and the restore clears those directories first |

**Price.** A diff reads the inodes that it lists, and walks the later snapshot again if one has further names. The recipes need `jq` and `attr`.

**Tests.** `test/clients/s3/backup.sh`. `internal/s3`: `ASnapshotHasTheLongestKeys`. `test/projects`: `TheLinksThatOnlyTheBucketFollowsAreNamed`. `test/mount`: `TheRecipeForBackingUpOnlyWhatHasChanged`.

## Metadata with rclone's own names

rclone takes user metadata such as `tier` or `btime` for its own, and the recipe still succeeded. rclone shows both kinds under one name, so no command of rclone's can tell.

**Fix.** `shoal snapshot headers` prints what the cluster has stored. The recipe picks out what rclone loses, prints that, and fails. Its list was checked with 36 keys of various names, through
rclone 1.60 and 1.73, into a bucket and into a directory. Each time it named just the keys whose metadata a restore had lost.

**Price.** Each backup reads the whole snapshot's metadata twice more. `rclone copy --metadata` gives every key a `btime`, which a backup then loses. So such a bucket's owner must name that in `$EXPENDABLE`.

**Test.** The end of `test/clients/s3/backup.sh`.

## RUDDER1: a link into an earlier snapshot

The recipe skipped `check-links` for a whole bucket, from which no link could lead out. [FROZEN5's fix](frozen5-link-into-a-snapshot.md) made links into earlier snapshots objects, and those were left out with no error.
The tester of the operator's tools showed it. The recipe now always checks. `test/projects`: `ALinkIntoAnEarlierSnapshotIsNamed` covers the command, and the tester's script the recipe.

## RUDDER2: a path that is too long for a key

One new file with a path of over 1,024 bytes failed every later backup. `snapshot diff --objects` listed it, and rclone's HEAD of it got 400. The same tester found it.
That diff now leaves out what is no key. `test/projects`: `ADiffOfObjectsLeavesOutPathsThatAreNoKeys`.

## CLEAT2: an `mtime` in milliseconds

The recipe passed any number as an `mtime` of rclone's own. rclone reads it as seconds into 64 bits of nanoseconds, and replaces one that does not fit. The tester of the fixes of S3 restored such a key, and got the time of its upload.
The recipe now names a value outside the years 1901 to 2262, and fails. The end of `test/clients/s3/backup.sh` covers it.
