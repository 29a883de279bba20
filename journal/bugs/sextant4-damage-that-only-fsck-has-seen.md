# SEXTANT4: with three drives at fault, what `fsck` has just named as damaged can still be completed or cloned

**Found by** the tester of the core, in 3 runs of 4. It is beyond the two drives of promise 1, and is what is left of [FROZEN4](frozen4-clone-of-known-damage.md).

**How it showed.** All the strips of some stripes rotted. Just after `fsck` had named an unfinished upload and a snapshot's file, the upload's completion got 200, and `shoal clone` of the file succeeded. Both made unreadable files. Ten seconds later both were refused.

**Cause.** `fsck` only blames the drives. The guards in `fs/object_lostparts.go` look once a front-end's mend has marked the segment, and a heartbeat has reported it.
By reading, that waits until the verification of those drives reaches the segment, which takes longer as they fill.

**It is open.** No fix was tried. 613619b0 has it too.

**Marked test.** `TestAnUploadIsNotCompletedWithAPartThatFsckHasFoundDamaged` in `internal/fs`. It runs no upkeep, as if the verification had not come so far.
