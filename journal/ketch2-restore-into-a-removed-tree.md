# KETCH2: a restore skipped files whose directory was being removed, and succeeded

Found by the tester of the fix for [SKIFF3](skiff3-chosen-files-lose-their-path.md), on real processes.

**How it showed.** A restore was interrupted. One of its directories was moved elsewhere and removed with `shoal rm -r`, and the restore was run again within a second or so.
It said that names were in use, could exit with 0, and dropped its plan, so that those files could expire. In virtual time it did the same if a directory was removed while it ran.

**Cause.** A restore took apart only the removed trees around its own path. Nothing can enter one that is still whole, and that refusal was counted as a name in use.

**Fix.** A restore that is run again first takes apart the removed trees above all that it has yet to bring back.
If it still finds an item's directory removed, it restores the rest, fails, and keeps its plan for the next run.

**Tests.** `test/projects`: two cases of `ARestoreThatIsRunAgainAccountsForAllThatItChose`, and `ARestoreWhoseDirectoryIsRemovedFailsAndKeepsTheRest`.

**Cost.** A restore that is run again reads the inodes of what is back twice, and waits for those removals. It brings back the removed directories that its files need.

**Still open.** If its own path or a directory above is removed, the next run means that newer tree (`isOutdated`). It can succeed with only that, and the first choice is no longer kept.
No fix has been tried: the same command is also how one undoes that second removal. `ARestoreWhoseOwnPathIsRemovedAccountsForAllThatItChose` is expected to fail.
