# BILGE1, BILGE2: a restore succeeded although the sweep had taken some of its items

Suspected by the tester of the fix for [HELM2](helm2-restore-meets-expiry.md), and shown in virtual time.

**How it showed.** A directory expired, the sweep deleted one of its two files, and `--trash` was lengthened. A restore brought back the other, and succeeded (BILGE1).
So did one whose files had been deleted one by one, and expired between its listing and its plan (BILGE2).

**Cause.** A restore judged by the present period whether the sweep could have begun, and only for trees that were removed at once.

**Fix.** When a period is lengthened, the project's drop box notes what had been due until then. A restore brings back what it finds, and fails if any of that has ever been due, or goes meanwhile.
It judges once its plan keeps the items, and puts the verdict in the plan's last piece. So a restore that is run again gives the same verdict, whatever the period is by then.
The note is in a field that a drop box had no use for, and the verdict under a number that no inode has, so earlier builds ignore both.

To have the sweep mark each directory that loses an item would be more exact. But it would cost the sweep a write for each, and a marked directory can itself be swept.

**Tests.** `test/projects`: `ARestoreSaysIfItsItemsHadExpiredBeforeTheTrashWasLengthened` and `ARestoreSaysIfAFileExpiresBeforeItIsKept`.

**Cost.** One more write for each restore, and three reads for each of its projects. One that saves items which had expired fails even if the sweep had taken none.
In a project where directories or hard links are always expiring, a restore of everything needs `--since` to succeed ([KETCH1](ketch1-restore-fails-under-churn.md)). A period that an earlier build's tool lengthens leaves no note.
