# GUNWALE1: an abandoned restore with `--before AGE` takes the place of a later one

Found by the tester of the fix for [THOLE2](thole2-before-leaves-out-its-own-work.md), on real processes. That fix caused it, except with `--replace`, where it is left over from [THOLE3](thole3-abandoned-restore-replaces-newer-files.md).

**How it showed.** `shoal trash restore d --before 2s` was interrupted and abandoned. The 400 files of `d` were written anew, `d` was removed, and 3 s later the same command was given.
It succeeded with 208 old files and 192 new ones. If the new files had other names, it brought none of them. No bytes were lost: a restore with `--replace` and no `--before` brought the new tree.

**Cause,** by reading. `Restore`, in `fs/trash_restore.go`, repeated an outdated plan whenever `--before` was given, even if the age now reached the removal that outdated it.

**Fix** (`carryOn`, in `fs/trash_resume.go`). The same words can mean two restores, and each rule for telling which had been a guess. So none is made.
If a command has an unfinished plan, and nothing else has been deleted at its paths or has come within reach of its age, both meanings are the same. What the restore has itself displaced does not count. Otherwise:

- With `--since`, `--before` or `--replace` it is refused, and must be given `--resume` or `--afresh`.
- With none of those it has one meaning, whatever came before: what was last deleted at each path. So it restores the later deletions, and the rest of the plan wherever those have not taken its path.
  To refuse this one too would have been shorter. But programs rely on that command, and one interrupted run would have had it fail for 30 days.

The tests of whether a plan was outdated, or continued an earlier one, are gone. So is the lead that a first run which had restored only hard links was not recognised.

**A wrong guess.** I first refused only for deletions after the plan. But an age moves on, and comes to reach versions that were in the trash all along.

**Cost.** Where files keep being deleted, a script that runs an interrupted `--replace` again must add `--resume`. A restore that is run again looks up the name of each file that it may have displaced.

**Tests.** `test/projects`: `AnAbandonedRestoreByAgeDoesNotTakeThePlaceOfALaterOne`, which was the marked one and now expects the refusal, and those of `resume_test.go`.
