# GROUP1: `shoal replace enc1`, interrupted and run again, drained the new drives too

**How it showed.** enc1 was restarted with three new drives. The second run removed all six, and so the enclosure. No data was lost.
The tester of the fixes for OPS12 and ADMIN6 found it.

**Cause.** After the first run, the enclosure's name meant its new drives as well.

**Fix.** An enclosure cannot replace itself, which the documents never offered. The command refuses before it changes anything, and says what to do.

**Test.** `TestAnEnclosureCannotReplaceItself` in `test/faults/operator`. The tester's own script wants that command to succeed, so it no longer applies.

**Cost.** To replace all the drives of one enclosure takes `grow` and `drain`.
