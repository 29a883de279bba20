# MAST4: an abandoned restore made others bring back expired directories, and fail

A [lead](leads.md) that a tester of the fixes had found by reading. It was shown in virtual time.

**How it showed.** A restore was killed, and not run again. The directories above its file were removed, and their time in the trash ended.
For 30 days, a restore of any path above them brought them back empty, and failed with "some may be missing".

**Cause.** A plan keeps the directories that it might need ([SKIFF3](skiff3-chosen-files-lose-their-path.md)), and other restores may choose whatever a plan keeps ([BILGE5](skiff2-restore-run-again-later.md)).

**Fix** (`withoutExpiredDirectories`). A restore leaves out an expired directory that no plan has chosen, unless it was asked for by name, or something comes back into it.

**Tests.** `test/projects`: `AnAbandonedRestoreBringsNoExpiredDirectoryIntoAnother`. `WhatAnAbandonedRestoreKeepsComesBackWithItsDirectoriesInAnother` checks that the fix leaves out no more.

**Cost.** None. `shoal trash list` still shows such directories.
