# CUDDY6: a file in the trash can expire before a hard link that is still listed

Found by the tester of the operator's tools, by reading. It is what is left of [FATHOM2](fathom2-emptying-takes-anothers-bytes.md).

**How it showed.** A tree is removed at once. Before it has been taken apart, another name of one of its files is deleted. That name is listed for the whole period, but the file expired with the tree, which is earlier
by the time between the two. A restore of the name in that last stretch failed, and said that the file had gone.

**Cause.** The bytes belong to the name that goes last, and `keepName` relied on that one being kept longest. But what a removal deletes is dated by the removal, however late its turn comes.

**The first fix** (`keptSince`, now in `fs/trash_uncounted.go`). When a removal takes the last name of a file that has lost others, it sets the file's ctime, which no client sees in the trash. The sweep counts the period of such a file from its ctime, if that is later.
The file is listed as before. Its own date could not be moved, since a restore knows the members of a tree by theirs.

**Cost.** A file that was ever renamed or linked takes up room for a period from when its tree was taken apart, and counts as trash while it is no longer listed. So may one that `trash empty` has handed to an earlier name, for up to a period from its last change.
No reads, writes or fields are added. The sweep of an earlier build still deletes the file early.

**What that left.** A file has names in two projects, and loses the last in the one with the shorter trash. It expires there, while the other still lists its name.

**What was tried for that.** The sweep kept each file with the flag `hasForeignNames` for the longest trash of any project. The test then passed. But once the file's directory had expired, `trash empty` of both projects
no longer freed it, and it stayed unlisted for a period that may be that of an unrelated project. That was not kept.
The hand-over of `trash empty` was not tried in the sweep: it reads the trash of every project, and would do so for each leaf with such a file.

**The second fix.** [A name in the trash holds its file](../design/counted-names.md), which has the price. It needs the feature `counted-names`, and `shoal upgrade` counts the older names.
`shoal fsck` checks each count, and `--repair` mends it. The hand-over of `trash empty` is gone, and with it the lead that it could prefer a name which only an unfinished restore kept.

**Tests.** `test/projects`: `AFileStaysInTheTrashForAsLongAsItsLastNameToGo`, `AFileStaysInTheTrashForAsLongAsTheLaterOfItsTrees`, and `AFileStaysInTheTrashForAsLongAsItsNameInAnotherProject`, which was the marked one.
`keptnames_test.go` has the freeing of the bytes, the lead, `fsck` and the upgrade.
