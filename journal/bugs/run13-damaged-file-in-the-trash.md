# RUN13: a damaged file in the trash kept status at DAMAGED, and fsck gave it no path

Found by the second tester of the operator's tools.

**Cause.** A file that is restored from a backup sends the damaged one to the trash. `fsck` found paths only by names.

**Fix.** It gives the path that the file had, with "(in the trash)". The runbook says to empty the trash at that path.

**Test.** `test/projects`: `FsckGivesThePathOfAFileInTheTrash`.

**Cost.** `fsck` keeps the names of the directories in the trash.
