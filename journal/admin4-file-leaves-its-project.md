# ADMIN4: a file stopped counting when its name outside the project was renamed

Found by the tester of the operator's tools.

**How it showed.** `ln /p/f /out/f`, `project add /p`, `mv /out/f /out/g`, `rm /out/g`: the project was said to be empty.

**Cause.** A rename gave the file its directory's project, even if it had other names.

**Fix.** A file with several names keeps its project.

The reverse was left: if the name inside was the one that was removed, the file went on counting. Now the adoption works out how many of a file's names are outside (`fs/outside.go`).
The file leaves the project when it has no others, and comes back if one is restored from the trash.

**Tests.** `TestAFileStaysInItsProjectWhenItsNameOutsideIsRenamed`, `TestAFileLeavesItsProjectWithItsLastNameThere` and `TestAFileThatHasLeftItsProjectComesBackWithItsName`, in `test/projects`.

**Cost.** A field of the inode and a flag of the entry, behind the feature `names-outside`. Adopting a file with several names writes each of its entries too. Not measured.

**What is left.** If its other name is in a second project, the file does not pass to that, which a marked test shows. That would take a count for each project, in a record of bounded size. It was not tried.
A file that was adopted without the feature has no count. Nothing leads from a file to its names, so only a walk of the project could make one.
