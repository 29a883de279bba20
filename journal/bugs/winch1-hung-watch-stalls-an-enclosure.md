# WINCH1: beside a hung drive, a write to another stalled the whole enclosure

Found by the tester of the fixes of the hardware. It came with [the fix of LOG27](log27-another-programs-bytes.md).

**How it showed.** One drive hung while its path was being looked up for a watch. Another program then touched a second drive's file, and the enclosure answered nothing until the disk came back.

**Cause.** Every connection reads inotify's events, and raising an alarm needed a lock that was held during the lookup.

**Fix.** The lookup holds no lock. An event that comes before its alarm has been registered is kept for it. It costs nothing, and the tester's script no longer shows the stall.

**Test.** `internal/enclosure`: `AWatchThatHangsDelaysNoAlarmAndMissesNone`.
