# RUDDER5: after a restore, an open file became another file

**Found by** the tester of the operator's tools. 613619b0 has it too. It is open.

**How it showed.** Every drive was restored and adopted while a job had its log open. Its descriptor then read and overwrote a new object, and `fsck` said clean.

**Cause.** An inode's number is a session's number and a serial, and a handle has no generation. A restore takes `NextSession` back, so the lost history's numbers are issued again. `shoal recover` leaps over them, but an adoption only rewrites a label.

**Test.** `test/restart`: `NoInodeNumberIsUsedAgainAfterARestore`, which is marked.

**Why it is not fixed.** These were worked through by reasoning, and none was built.

- *Leap whenever most witnesses have restarted.* The lost history began with the same restart from the same bytes, and so made the same leap.
- *Leap by a random amount.* That only makes it less likely, and each power cut would spend [numbers that run out](core11-session-numbers-run-out.md).
- *Have an operator's adoption leave a mark, which the first session answers with a random leap.* That is the one to try. It needs a new word in labels and in drives' reports, and misses a restore of whole disks.
- *Put a random generation in each inode and handle.* That is the real fix, and a new format of both.
