# GUNWALE1: an abandoned restore with `--before AGE` takes the place of a later one

Open. Found by the tester of the fix for [THOLE2](thole2-before-leaves-out-its-own-work.md), on real processes. That fix caused it, except with `--replace`, where it is left over from [THOLE3](thole3-abandoned-restore-replaces-newer-files.md).

**How it showed.** `shoal trash restore d --before 2s` was interrupted and abandoned. The 400 files of `d` were written anew, `d` was removed, and 3 s later the same command was given.
It succeeded with 208 old files and 192 new ones. If the new files had other names, it brought none of them. No bytes were lost: a restore with `--replace` and no `--before` brought the new tree.

**Cause,** by reading. `Restore`, in `fs/restore.go`, repeats an outdated plan whenever `--before` is given, even if the age now reaches the removal that outdated it.

**No fix was tried,** because it was found too late. The likely one is to call `repeat` only if that removal is at or after `Before`, and otherwise to choose afresh.
The fix for THOLE2 stays, since this case is narrower than that one.

**Test.** `test/projects`: `AnAbandonedRestoreByAgeDoesNotTakeThePlaceOfALaterOne` is marked.
