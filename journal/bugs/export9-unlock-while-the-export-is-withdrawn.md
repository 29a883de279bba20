# EXPORT9: a lock stayed for good if its UNLOCK came while the export was withdrawn

A lead of the review of 613619b0, which the test below confirmed. It was not run under Linux.

**Cause.** An UNLOCK was refused like any other call of a client that no export admits, and Linux does not repeat it. When the export was back, the file was still locked.

**Fix.** A client may give up locks for as long as the rule that let it write is remembered, which is two minutes.

**Price.** None. **Test.** `TestALockCanBeReleasedWhileItsExportIsWithdrawnForAMoment` in `internal/nfs`.

**Left.** After that, or for a client of a read-only export, the lock awaits `shoal locks break`.

**Marked test of what is left.** `TestASharedLockCanBeReleasedWhileItsReadOnlyExportIsWithdrawn` in `internal/nfs`. It has a read-only export.
