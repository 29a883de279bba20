# CUDDY7: `fsck` calls sound files damaged while three drives that may return are lost

Found by the tester of the operator's tools, on real processes. It is what is left of [HELM1](helm1-fsck-during-an-outage.md), and is open.

**How it shows.** Three enclosures start while one drive's directory is missing in each, as if it had not been mounted. Status says "unavailable", but `fsck` says "damaged" of sound files.
It does advise bringing hardware back first. `--repair` did no harm, and all was clean once the drives had returned.

**Cause.** Status waits for a lost drive until it is declared lost or replaced (`admin/assess.go`). The check of a segment asks `Drive.Gone`, as reads and repairs do, and that is true of a lost drive at once.

**What was tried.** No fix has been. `inspect` in `stripe/check.go` could take status's rule. But the rebuild calls it too, and after a real loss `fsck` would then say "damaged" only after `shoal declare-lost`, so the runbook would have to change.

**Test.** `internal/fsck`: `DataOnLostDrivesThatMayReturnIsNotCalledDamaged`, marked.
