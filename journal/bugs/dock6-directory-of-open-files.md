# DOCK6: a tree that was restored while a file was open lacked the directories that held only open files

Found by the tester of the fix for RUN6, of which it was what was left.

**How it showed.** A tree was removed on a native mount while its log was open, and was then restored. The restore reported success, and `logs/` was missing. A second restore after the close brought it back.

**Cause.** A restore met a hidden directory only as an ancestor of something in the trash, and nothing below this one was there yet.

**Fix.** It lists each hidden directory that it meets, and chooses among the hidden ones in that too (`internal/fs/name_hidden.go`).

**Test.** `test/projects`: `ARestoreOfAHiddenTreeBringsBackADirectoryThatHeldOnlyOpenFiles`.

**Cost.** One listing for each such directory.

**Limit.** If a whole removed tree holds only open files, nothing of it is in the trash until they are closed, and a restore does not find it.
