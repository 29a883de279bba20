# CUDDY7: `fsck` calls sound files damaged while three drives that may return are lost

Found by the tester of the operator's tools, on real processes. It is what is left of [HELM1](helm1-fsck-during-an-outage.md).

**How it shows.** Three enclosures start while one drive's directory is missing in each, as if it had not been mounted. Status says "unavailable", but `fsck` says "damaged" of sound files.
It does advise bringing hardware back first. `--repair` did no harm, and all was clean once the drives had returned.

**Cause.** Status waits for a lost drive until it is declared lost or replaced (`admin/assess.go`). The check of a segment asks `Drive.Gone`, as reads and repairs do, and that is true of a lost drive at once.

**Fix.** Status and `fsck` share one rule, `Drive.MayReturn`. The scrub calls `inspect` too, but mends on any finding, so it is as it was.

Metadata had the same fault: with a group's three drives lost, its pages were `lost-page`, and all that hung on them damaged. They are now `unavailable-page`, and the check ends there, with nothing repaired above the pages.

**Cost.** No round trip. After a real loss, `fsck` says "damaged" only after `shoal declare-lost`, or once blank drives are in place.

**Tests.** `internal/fsck`: `DataOnLostDrivesThatMayReturnIsNotCalledDamaged` and `WhatLostDrivesHoldIsDamagedOnceTheyAreDeclaredLost`.
