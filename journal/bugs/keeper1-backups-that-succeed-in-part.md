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

**Left.** rclone still takes user metadata such as `tier` or `btime` for its own, and the recipe succeeds. rclone shows both kinds under one name, so the recipe cannot tell. A manifest was not tried. `ABackupByRcloneKeepsMetadataOfAnyName` is marked.
