# CREW1: two restores at once each said that the other's files had stayed in the trash

Found by a tester of the operator's tools, with no fault.

**How it showed.** Two `shoal trash restore` of one tree brought all its 600 files back. One said that 75 had stayed in the trash, and the other 389.

**Cause.** A restore looked whether an item was still in the trash only before its transaction. If the other won after that, the name was found to be in use, by that very file.

**Fix.** After such a refusal it looks again (`fs/trash_restore.go`).

**Test.** `test/projects`: `ARestoreSkipsNothingThatAnotherHasRestored`.

**Cost.** One more read for each item whose name is in use.
