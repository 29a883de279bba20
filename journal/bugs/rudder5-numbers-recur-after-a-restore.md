# RUDDER5: after a restore, an open file became another file

**Found by** the tester of the operator's tools. 613619b0 has it too. It is fixed in part.

**How it showed.** Every drive was restored and adopted while a job had its log open. Its descriptor then read and overwrote a new object, and `fsck` said clean.

**Cause.** An inode's number is a session's number and a serial, and a handle has no generation. A restore takes `NextSession` back, so the lost history's numbers are issued again. `shoal recover` leaps over them, but an adoption only rewrites a label.

**Fix.** A session's serials begin where a counter stands that gains 4,096 a second by the cluster's clock, so the restored cluster's sessions begin beyond the lost ones. An old handle then gets ESTALE. No format changes.

**Price.** An inode in a project takes up to 5 bytes more, since it names the project by a varint. A session has at least 2³⁸ serials of each kind, where it had 2³⁹.

**Test.** `test/restart`: `NoInodeNumberIsUsedAgainAfterARestore`.

**What is left.** Numbers still recur if a lost session made over 4,096 inodes a second, averaged from its start to that of its namesake, or if the clocks were put back. After two years, when the counter has gone round, they can by chance.

**Other fixes.** These were worked through by reasoning, and none was built.

- *Leap whenever most witnesses have restarted.* The lost history began with the same restart from the same bytes, and so made the same leap.
- *Leap by a random amount.* That only makes it less likely, and each power cut would spend [numbers that run out](core11-session-numbers-run-out.md).
- *Have an operator's adoption leave a mark, which the first session answers with a random leap.* That is the one to try. It needs a new word in labels and in drives' reports, and misses a restore of whole disks.
- *Put a random generation in each inode and handle.* That is the real fix, and a new format of both.
