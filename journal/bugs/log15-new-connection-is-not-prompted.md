# LOG15: a very new connection is not prompted when its floating address moves

**Found by** the review of 613619b0.

**Cause.** A holder [records its connections](../design/floating-addresses.md) five times a second. If it dies before it has recorded one, that client waits on its own timers.

**A fix to try.** Record each connection before its first answer.

**It is open.** No fix has been built.

**Marked test.** `TestANewConnectionIsOnRecordWhenItsHolderDies` in `internal/floating`. It looks at the record, and has no real client.
