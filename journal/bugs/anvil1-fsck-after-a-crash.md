# ANVIL1: fsck said "degraded" after a plain crash under load

**Found by** the tester of the operator's tools. The first fix of [LIMIT16](limit16-old-drive-called-clean.md) had caused it, and it was never released.

**Cause.** A swap that the crash had cut short was on some members only. All had restarted, so the audit took the others for old disks.

**Fix.** A copy may lack one update, and a reissue of it.

**Test.** `TestAnAuditExcusesOnlyTheUpdateThatACrashMayHaveCutShort`.
