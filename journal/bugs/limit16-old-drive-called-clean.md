# LIMIT16: fsck called a drive that was rolled back clean

**Found by** [the final audit](../runs/final-audit.md), and shown again by a tester at 613619b0.

**How it showed.** A drive was put back from before 3,000 creates, while no front-end ran. `fsck` said "clean".

**Cause.** The audit of a page counted rotten copies, and missing ones on Full members. It expected nothing of a member that had restarted.

**Fix.** On such a member, a copy that lacks more than the last update, at two looks, counts as bad. So the verdict is "degraded", and `--repair` mends it.
Calling every unverified group degraded would have said the same after each plain restart.

**Test.** `TestADriveThatWasRolledBackIsNotClean`.

## One update behind

A drive that lacks just one update of each page looks like one after a crash, and was still called clean: see [ANVIL1](anvil1-fsck-after-a-crash.md).
The review of 25d8cf4e proposed a new verdict, "unverified". But that would follow every plain crash under load, and fail the scripts that run `fsck` then.

**Fix.** The audit finishes such an update, as any reader of the page would. So "clean" is true when it is said. If the copy has no room, it counts as bad.

**Test.** `TestADriveThatWasRolledBackByOneUpdateIsCleanOnlyOnceItHasCaughtUp`. The marked test had demanded "degraded". This one lets the audit pass a page only if the drive's own bytes hold the update.

**The bug was smaller than it seemed.** A first version of that test ran the whole check, and passed without the fix: the check of the namespace reads the leaf, and so had always mended it.
Only the pages that no later stage reads can have stayed behind.
