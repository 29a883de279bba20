# LIMIT16: fsck called a drive that was rolled back clean

**Found by** [the final audit](../runs/final-audit.md), and shown again by a tester at 613619b0.

**How it showed.** A drive was put back from before 3,000 creates, while no front-end ran. `fsck` said "clean".

**Cause.** The audit of a page counted rotten copies, and missing ones on Full members. It expected nothing of a member that had restarted.

**Fix.** On such a member, a copy that lacks more than the last update, at two looks, counts as bad. So the verdict is "degraded", and `--repair` mends it.
Calling every unverified group degraded would have said the same after each plain restart.

**What is left.** A drive that lacks just one update of each page looks like one after a crash, and is still called clean: see [ANVIL1](anvil1-fsck-after-a-crash.md).

**Test.** `TestADriveThatWasRolledBackIsNotClean`.

**Marked test of what is left.** `TestADriveThatWasRolledBackByOneUpdateIsNotClean` in `internal/fsck`.
