# ADMIN4: a file stopped counting when its name outside the project was renamed

Found by the tester of the operator's tools.

**How it showed.** `ln /p/f /out/f`, `project add /p`, `mv /out/f /out/g`, `rm /out/g`: the project was said to be empty.

**Cause.** A rename gave the file its directory's project, even if it had other names.

**Fix.** A file with several names keeps its project.

The reverse was left: if the name inside was the one that was removed, the file went on counting. Now the adoption works out how many of a file's names are outside (`fs/project_outside.go`).
The file leaves the project when it has no others, and comes back if one is restored from the trash.

**Tests.** `TestAFileStaysInItsProjectWhenItsNameOutsideIsRenamed`, `TestAFileLeavesItsProjectWithItsLastNameThere` and `TestAFileThatHasLeftItsProjectComesBackWithItsName`, in `test/projects`.

**Cost.** A field of the inode and a flag of the entry, behind the feature `names-outside`. Adopting a file with several names writes each of its entries too. Not measured.

**The second fix.** If its other name was in a second project, the file did not pass to that. A count for each project would not fit in the inode.
Instead an adoption that finds a file taken notes the name in a record beside it, and so do renames, links and restores from then on (`fs/project_foreign.go`). When the file leaves its project, each such name that is still there is adopted as any would be.
That follows the ack of the delete, and the sweep does it if the front-end dies. A name of such a file can be restored in any of its projects.

The tests are `AFileWithNamesInTwoProjectsPassesToTheSecond`, which was the marked one, and `AFileCountsTowardsOneProjectInWhichItHasAName`. It costs the feature `foreign-names`, and a record for each such name, which stays until the file goes. Not measured.

**The third fix** is for a file that was adopted without these features, and so has no count and no notes. `shoal upgrade` now walks the whole namespace once it has enabled them (`fs/project_recount.go`).
A second adoption would have needed generations in its flags. This walk needs none: it collects the names that are outside, and raises the count to those that it finds again while the file loses no name.
So it can be repeated, with `shoal upgrade --count-links`, and never counts too many.

The tests are `AFileThatWasAdoptedBeforeTheUpgradeLeavesItsProjectWithItsLastNameThere`, which was the marked one, and `TheCountAfterAnUpgradeLeavesOutANameThatGoesMeanwhile`.
That one upgrade reads every inode, if the cluster has a project, and keeps the names outside in memory. Not measured.

**The fourth fix.** The walk was no snapshot, so it could miss a name that was moved or restored meanwhile. I had thought that no walk could be sure without stopping renames. But each file tells whether its names have changed.
So the count now notes `Links` and `namesLost` of every file with several names in a project, scans the entries, and reads those files again. It scans again for any that have changed, and fails after eight scans.
It goes by key and not down the tree, since the rename of a directory hides names from a walk and changes none of their files.

Success is recorded in the map. Until then every `shoal upgrade` counts again, and status says that the upgrade is unfinished. So an earlier build's count is repeated too.

The tests are `TheCountAfterAnUpgradeFindsANameThatIsMovedMeanwhile`, which was the marked one, and `TheCountAfterAnUpgradeFindsANameWhoseDirectoryIsMovedMeanwhile`.
It costs a second scan of the inodes, and an entry of a map in memory for each such file. Not measured.
