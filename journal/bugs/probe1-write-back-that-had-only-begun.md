# PROBE1: one unreadable sector and a power cut dropped all the log before it

**How it showed.** The tester of the first fix for [RIM1](rim1-lost-record-undone.md) cut the power when only the start of each `shoal.fast` had been written back, and made one sector unreadable in the logs of a group's three drives.
Acked objects were then old, missing or unreadable, and in one run status and `fsck` found nothing wrong.

**Cause.** That fix. It skipped every record before the gap if Fast had one from after it. Heartbeats are such records, and lie where the kernel writes back first.

**Fix.** The guess is gone: every record that can be read is applied. RIM1's own case is now cured by the log's parity.

**Test.** `internal/enclosure`: `TestAWriteBackThatHasOnlyBegunCostsNoRecord`.

**Cost.** If an operator gives a record up, the earlier ones may again undo or tear what it wrote, but nothing else. An opening reads the log once, and no longer twice.
