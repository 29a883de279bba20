# TREE8: while a project was being added, `shoal rm` deleted a file for good

Found by the tester of the fix.

**How it showed.** A file that the adoption had not reached skipped the trash.

**Cause.** [FS5's fix](fs5-no-trash-during-adoption.md) relied on upkeep to tell a session of such projects, and a tool does none.

**Fix.** A session that has never looked does so at its first delete outside a project. That costs one read.

**Test.** `TestAToolsDeleteGoesToTheTrashOfAProjectThatIsBeingAdded`, in `test/projects`.
