# THOLE1: a restore left out files that another had brought back under other names

Found by the tester of the fixes to the trash, on real processes.

**How it showed.** After `cp -al step1 step2`, both were removed. The restore of `step2` overlapped that of `step1`, or was interrupted and run again after it. It succeeded with as few as 199 of 500 files.

**Cause.** A file was in the trash as `step2/f`. The restore of `step1/f` took it out, and left a new inode to stand for `step2/f`. The other restore had not chosen that, and took its file to be back.

**Fix** (`restoreNamesLeft`, in `fs/keptnames.go`). A restore that is run again, or finds such a file taken, lists the trash at its end, and restores the new inodes that stand for what it had chosen.

**Test.** `test/projects`: `ARestoreBringsBackTheNameOfAFileThatAnotherHasTaken`.

**Cost.** Those listings. Not timed. No format changes.

## Still open

The new inode is in no plan, and is sought only at the restore's path. If its directory is renamed before the restore is run again, the name stays in the trash, and the restore succeeds:
`ARestoreFollowsARenamedDirectoryWhoseFileAnotherHasTaken` is marked. By the code, the same holds if the inode expires or is emptied first. No fix was tried for these.
