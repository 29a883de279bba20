# SEC2, FS9: one user's deep directory exhausted the memory of front-ends

Found by the review of 7fcd523, twice.

**How it showed.** With `--change-log`, one CREATE 4,500 levels down took 2.5 GiB. So did the reports for `shoal top` of a project that had been moved so deep, and `shoal trash`.

**Cause.** `atlas.pathIn` recursed, and kept the whole path of every directory on the way. Those add up to the square of the depth.

**Fix.** `PathOf`, which front-ends call for each change, keeps only names, and stops after 1,024 levels. The atlas, which the trash and the list of projects use, climbs in a loop.
It spells out the first 4 KiB of a path, which all the directories further down share. The rest stands as a depth and an inode's number, so a restore still works there.

**Test.** `TestPathsInADeepTreeAreBounded` in `test/projects`. The two attacks on a real front-end were run again, and it stayed within its bound.

**Cost.** The log of changes lacks the start of a path that is over 1,024 levels deep. What is in the trash below 4 KiB of path is restored by naming a directory above it. No format has changed.
