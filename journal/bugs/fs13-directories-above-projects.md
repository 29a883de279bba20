# FS13: after `rm -r` of a directory above projects, the trash seemed to hold nothing

Found by the review of 7fcd523.

**How it showed.** After `shoal rm -r /labs`, `trash restore /labs` found nothing. Two projects were both listed as `/lost+found/data`.

**Cause.** Directories outside projects were deleted for good, and the paths below them were lost. One `rmdir` after another did the same.

**Fix.** Such a directory is kept in the trash of the project below it that has the longest. When that one goes, the sweep passes it on to another that still needs it.
A flag, which a directory gets when a subdirectory goes to a trash or is removed as a tree, spares all others the search. Files outside projects still have no trash.

**Tests.** `TestProjectsComeBackAfterTheDirectoriesAboveThemAreRemoved`, in `test/projects`.

**Cost.** Removing a flagged directory reads the projects, and the directories above them. The flag needs no feature.
