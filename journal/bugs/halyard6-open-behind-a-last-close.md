# HALYARD6: in an outage, a killed `open` waited behind the last close of an unlinked file

It was [a lead](leads.md), which the tester of the clients confirmed in 3 of 3 runs.

**How it showed.** A native mount with `cache` was cut off. A program closed the last descriptor of an unlinked file, and opened it again through `/proc/self/fd` of one with `O_PATH`. SIGKILL ended it only when the front-ends were back.

**Cause.** The last close holds the file's `naming` lock while it removes the hidden name, and the `open` took that lock with no regard to its caller.

**Fix.** An `open` stops waiting for that lock once its caller has been killed.

**Test.** `test/mount`: `AKilledOpenEndsBehindTheLastCloseOfAnUnlinkedFile`.

**Cost.** None. No format or protocol changes.
