# THOLE1: a restore left out files that another had brought back under other names

Found by the tester of the fixes to the trash, on real processes.

**How it showed.** After `cp -al step1 step2`, both were removed. The restore of `step2` overlapped that of `step1`, or was interrupted and run again after it. It succeeded with as few as 199 of 500 files.

**Cause.** A file was in the trash as `step2/f`. The restore of `step1/f` took it out, and left a new inode to stand for `step2/f`. The other restore had not chosen that, and took its file to be back.

**The first fix.** A restore that is run again, or finds such a file taken, lists the trash at its end, and restores the new inodes that stand for what it had chosen.

**Test.** `test/projects`: `ARestoreBringsBackTheNameOfAFileThatAnotherHasTaken`.

**Cost.** Those listings. Not timed. No format changes.

## The second fix

The new inode was in no plan, and was sought only at the restore's path. If its directory was renamed before the restore was run again, the name stayed in the trash, and the restore succeeded.

Now [every name of such a file has an inode of its own](../design/counted-names.md) from the moment that it is deleted. No restore makes a new one, so a plan has them all, and the listing at the end is gone.

A file that went to the trash before `shoal upgrade` can still lose its item to a new inode. A restore that meets this fails, and takes the new inode when it is run again.
That leaves the old bug only to a restore which began before the upgrade.

**Tests.** `ARestoreFollowsARenamedDirectoryWhoseFileAnotherHasTaken`, which was the marked one, and `ARestoreThatBeganBeforeTheUpgradeMissesNoName`.
