# TREE2: a tree could not be restored as it was, if one of its files was written after its removal

Found by the tester of the fix.

**How it showed.** A job wrote one line to its log after `rm -r`. The restore then mixed in files that had been deleted earlier or, if the path had been made again, found nothing.

**Cause.** [FS1's fix](fs1-save-into-removed-tree.md) puts that file back, with its directories. A restore took the tree's path and its instant from directories in the trash.

**Fix.** Directories that were put back keep their flag, and a restore there leaves out what was deleted before the removal. If the tree came back as `NAME.not-removed-*`, `trash list NAME` shows its files, and `trash restore NAME` moves the live part back and restores the rest beside it (`fs/trash_aside.go`).
At first that command only failed, and named the path to restore. It still does where any restore would skip a directory: if the new one is a bucket, or has another owner, group or mode.

**Cost.** One flag, which needs no feature.

**Tests.** In `test/projects`: `ATreeThatWasPutBackInPartCanBeRestored`, `ATreeThatWasPutBackAsideIsRestoredToItsPath`, `ARestoreOfATreeThatWasPutBackAsideReplacesNoNewerFile` and `AnInterruptedRestoreOfATreeThatWasPutBackAsideCarriesOn`.
