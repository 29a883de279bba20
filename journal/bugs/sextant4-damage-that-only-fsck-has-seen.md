# SEXTANT4: with three drives at fault, what `fsck` has just named as damaged can still be completed or cloned

**Found by** the tester of the core, in 3 runs of 4. It is beyond the two drives of promise 1, and is what is left of [FROZEN4](frozen4-clone-of-known-damage.md).

**How it showed.** All the strips of some stripes rotted. Just after `fsck` had named an unfinished upload and a snapshot's file, the upload's completion got 200, and `shoal clone` of the file succeeded. Both made unreadable files. Ten seconds later both were refused.

**Cause.** `fsck` only blames the drives. The guards in `fs/object_lostparts.go` look once a front-end's mend has marked the segment, and a heartbeat has reported it.
By reading, that waits until the verification of those drives reaches the segment, which takes longer as they fill.

**Not chosen.** The review of 25d8cf4e proposed that `fsck` mark the segment. But the guards would still wait for its owner's next report, and rot that a plain read has met would still be missed.

**Fix.** The guards go by the blame, which is in the map before `fsck` returns. A segment is suspected if a strip is on a drive that has rotted since it was verified, and over two strips are unverified or missing.
What a completion or a clone has in such a segment is read. They look for such segments for a minute after any rot, and then while the reports show a segment with over two strips in doubt.

**Price.** During that time a completion reads its parts' extents. With no rot it reads nothing, as before.

**Test.** `TestAnUploadIsNotCompletedWithAPartThatFsckHasFoundDamaged` in `internal/fs`. It runs no upkeep, as if the verification had not come so far.
