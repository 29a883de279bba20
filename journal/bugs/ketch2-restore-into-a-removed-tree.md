# KETCH2: a restore skipped files whose directory was being removed, and succeeded

Found by the tester of the fix for [SKIFF3](skiff3-chosen-files-lose-their-path.md), on real processes.

**How it showed.** A restore was interrupted. One of its directories was moved elsewhere and removed with `shoal rm -r`, and the restore was run again within a second or so.
It said that names were in use, could exit with 0, and dropped its plan, so that those files could expire. In virtual time it did the same if a directory was removed while it ran.

**Cause.** A restore took apart only the removed trees around its own path. Nothing can enter one that is still whole, and that refusal was counted as a name in use.

**Fix.** A restore that is run again first takes apart the removed trees above all that it has yet to bring back.
If it still finds an item's directory removed, it restores the rest, fails, and keeps its plan for the next run.

**Tests.** `test/projects`: two cases of `ARestoreThatIsRunAgainAccountsForAllThatItChose`, and `ARestoreWhoseDirectoryIsRemovedFailsAndKeepsTheRest`.

**Cost.** A restore that is run again reads the inodes of what is back twice, and waits for those removals. It brings back the removed directories that its files need.

## Its own path is removed

**How it showed.** If the restore's own path or a directory above was removed, the next run meant that newer tree (`isOutdated`). It succeeded with only that, and dropped the first choice.

**Fix** (`finishOutdated`, in `fs/trash_resume.go`). The same command is also how one undoes that second removal, so it does both: it restores the newer tree, and then carries on with the earlier plan.
It does so only if the two plans share an inode. Another tree that has merely had the same path comes back alone, as it would have if the first restore had ended.

**Tests.** `test/projects`: `ARestoreWhoseOwnPathIsRemovedAccountsForAllThatItChose` and `ARestoreWhoseOwnPathIsRemovedCanBeInterruptedAgain`.

**Cost.** A restore that is run again reads its plans twice, and lists the trash once more for each that it carries on with. One who had given the first restore up on purpose gets its files too. No format changes.
