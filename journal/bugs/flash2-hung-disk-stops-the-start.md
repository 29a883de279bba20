# FLASH2: one hung disk kept its enclosure from starting

**How it showed.** The review of 613619b0 started enclosures while a disk of each hung. They never listened, and logged nothing. An enclosure that was restarted after giving a hung disk up exited with "is in use".

**Cause.** The start waited for every drive without a limit. And a thread that hangs on a disk outlives its process, and keeps that directory's lock, which the start took for a second enclosure.

**Fix.** Once one drive has finished a step of the opening, the others get 20 s. One that is late counts as lost, and is named; its step goes on, and its slot takes over when that ends (`internal/enclosure/opening.go`).
A drive that is in use only counts as lost if another, which has served before, is free: a living enclosure would hold both.

**Test.** `internal/enclosure`: `TestAnEnclosureStartsWithoutADiskThatHangs` and `TestAnEnclosureStartsWithoutADriveThatItsDeadProcessStillHolds`.

**Cost.** An enclosure that is given one drive of another running enclosure, by mistake, now starts without it, and status says that it is in use. That was wrong: see [CLIFF1](cliff1-enclosure-takes-anothers-drive.md).
