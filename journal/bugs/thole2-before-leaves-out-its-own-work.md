# THOLE2: run again after its path was removed, a restore with `--before` gave a part, or two versions

Found by the tester of the fixes to the trash, on real processes. It was left over from [KETCH2](ketch2-restore-into-a-removed-tree.md#its-own-path-is-removed).

**How it showed.** `shoal trash restore d --before T` was interrupted, `d` was removed, and the command was run again. It succeeded without the files that the first run had brought back, or with older versions of them.

**Cause.** The second run chose afresh, and those files had now been deleted after T.

**Fix** (`repeat`, in `fs/trash_resume.go`). With `--before`, it keeps its first choice: what is left of that, and what has been deleted again.

**Test.** `test/projects`: `ARestoreOfAnOlderVersionIsWholeAfterItsPartHasBeenRemoved`.

**Cost.** It writes a second plan. If only the first has kept some items from expiring, it may say that something is missing although all has come back. No format changes.
