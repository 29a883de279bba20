# ADMIN6: `shoal replace enc2` said that enc2 was removed, while it was in use

**How it showed.** enc2 was restarted with a new drive, and `shoal replace enc2` was run with no `--with`. It ended with "Removed enc2. It holds nothing that
the cluster needs", though the new drive held data. The tester of the operator's tools found it.

**Cause.** The command drains the drives that the name meant before the growth, and printed the name.

**Fix.** An enclosure cannot replace itself: the command refuses, and says to grow, and then drain the old drives by name.
A first fix only changed the message, and missed [GROUP1](group1-second-replace-drained-the-new-drives.md).

**Test.** `TestAnEnclosureCannotReplaceItself` in `test/faults/operator`.

**Cost.** None.
