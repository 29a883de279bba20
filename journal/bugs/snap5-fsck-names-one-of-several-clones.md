# SNAP5: `fsck` named only one of the files that shared damaged bytes

Found by a tester of snapshots, by reading after a trial with three lost drives, and shown on real processes. It was never released.

**How it showed.** A file had three clones, and its data was damaged. `fsck` named only the source. An operator who restored what it named was left with three files that could not be read.

**Cause.** A damaged piece knows only the inode that owns it. One clone stood in for a source that had been deleted, and no other was looked for.

**Fix.** `fsck` follows the pins of each damaged file, if it had the piece at the pin's cut, and then the pins of those clones.

**Test.** `TestEveryCloneOfDamagedBytesIsNamed` in `internal/fsck`.

**Price.** One more scan for each damaged file. A clone is named even if it has overwritten the damage, or shows another range.
