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
That left the old bug only to a restore which began before the upgrade.

**Tests.** `ARestoreFollowsARenamedDirectoryWhoseFileAnotherHasTaken`, which was the marked one, and `ARestoreThatBeganBeforeTheUpgradeMissesNoName`.

## The third fix: a restore that began before the upgrade

The plan of such a restore has the file itself, and not the kept name that takes its item over. Only the listing of the restore's own path knew of that name. Four cases were left, and the restore succeeded in each:

| Before the restore was run again, or woke | Outcome | Now |
|---|---|---|
| The name's directory was renamed | The name stayed in the trash | If a chosen file that had hard links has left the trash, all trash is searched for the name (`findTakeovers`) |
| The name's time was up | It expired, since no plan kept it | A stored plan holds such a name as it held the file |
| The name was emptied | Nothing was said | The restore says that it may be incomplete |
| The other name was restored, and deleted again | The restore took that later item, which could then not be restored | It fails, and takes the kept name when it is run again |

A listing could also show a file beside the name that had just taken its item over, and choose the file. It now drops the file. That was found by reading, and has no test of its own.

To refuse every restore until the upgrade would have been shorter. It would not have helped a plan that has been written already.

**Tests.** `ARestoreThatBeganBeforeTheUpgradeFollowsTheNameThatTookItsItemOver` and `ARestoreBeforeTheUpgradeLeavesALaterDeletionOfItsFile`. All four cases failed without the fix.

**Cost.** A restore that is run again reads all the trash twice, if one of the files that it has brought back once had hard links. Not timed.
