# WINCH2: fsck names some sound clones of a damaged file. It is open

**Found by** the tester of the fixes of the hardware. 5 MiB of an object were spoilt beyond repair. `fsck` named three files that read whole, as 613619b0 does:

1. a clone of a clone that had overwritten the range;
2. a clone that was truncated below it;
3. an overwritten clone, in a snapshot from after the overwrite.

**Cause,** by reading. `shownByOverwritten` looks only at a file that has extents of its own over its base (1 and 2). And `addDataProblems` clears only the live use, not those of snapshots (3).

**No fix was tried.** A mistake there would leave a damaged file unnamed, which is worse.

**Test.** `TestFsckNamesNoCloneThatLacksTheDamagedBytes`, which is marked, shows the third case.
