# DOOR1: the tar recipe succeeded although it had made no archive

**How it showed.** With `$BACKUP` missing, the recipe's first block ended with status 0. Found by the tester of the fix of [TOOL2](tool2-backup-recipes.md), which caused it.

**Cause.** The block ended by testing that no half-made archive was left. None is, if tar could not even open one.

**Fix.** The block fails, and says so, if any of its steps does.

**Test.** The end of `test/clients/nfs/linux-backup.sh`.

**Cost.** None.
