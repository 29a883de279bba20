# TREE5: restoring one file brought back a directory key that had been deleted earlier

Found by the tester of the fix.

**How it showed.** After `trash restore d/f`, the key `d/` was there again.

**Cause.** [ADMIN8's fix](admin8-directory-keys-in-the-trash.md) marked every directory that came out of the trash and had once been a key.

**Fix.** It is marked only if it was chosen itself, and its key was deleted within the trash's time and after `--since`. It cost nothing.

**Test.** `TestAFilesRestoreDoesNotBringBackItsDirectorysKey`, in `test/projects`.
