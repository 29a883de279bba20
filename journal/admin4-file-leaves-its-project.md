# ADMIN4: a file stopped counting when its name outside the project was renamed

Found by the tester of the operator's tools.

**How it showed.** `ln /p/f /out/f`, `project add /p`, `mv /out/f /out/g`, `rm /out/g`: the project was said to be empty.

**Cause.** A rename gave the file its directory's project, even if it had other names.

**Fix.** A file with several names keeps its project.

The reverse was left: if the name inside was the one that was removed, the file went on counting. Now the adoption works out how many of a file's names are outside (`fs/outside.go`).
The file leaves the project when it has no others, and comes back if one is restored from the trash.

**Tests.** `TestAFileStaysInItsProjectWhenItsNameOutsideIsRenamed`, `TestAFileLeavesItsProjectWithItsLastNameThere` and `TestAFileThatHasLeftItsProjectComesBackWithItsName`, in `test/projects`.

**Cost.** A field of the inode and a flag of the entry, behind the feature `names-outside`. Adopting a file with several names writes each of its entries too. Not measured.

**The second fix.** If its other name was in a second project, the file did not pass to that. A count for each project would not fit in the inode.
Instead an adoption that finds a file taken notes the name in a record beside it, and so do renames, links and restores from then on (`fs/foreign.go`). When the file leaves its project, each such name that is still there is adopted as any would be.
That follows the ack of the delete, and the sweep does it if the front-end dies. A name of such a file can be restored in any of its projects.

The tests are `AFileWithNamesInTwoProjectsPassesToTheSecond`, which was the marked one, and `AFileCountsTowardsOneProjectInWhichItHasAName`. It costs the feature `foreign-names`, and a record for each such name, which stays until the file goes. Not measured.

**What is left.** A file that was adopted without these features has no count and no notes, which a marked test shows. Nothing leads from a file to its names, so only another walk of every project could make them.
That was not built. The count is kept right during a walk by the flags that the first adoption puts on directories, and by flags on entries that are set only once. A second walk would need a generation in both.
