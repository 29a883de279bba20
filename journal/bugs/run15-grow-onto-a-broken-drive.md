# RUN15: `shoal grow` said that the new drives were in use, and had added none

**How it showed.** The second tester of the operator's tools gave an enclosure a new drive whose device was not mounted.

**Cause.** `grow` passed over drives that do not work, and took having nothing to add for a second run.

**Fix.** If it has nothing to add, and the enclosure has a broken drive that was never in the map, it is refused, and names that drive.

**Test.** `TestAGrowthOntoADriveThatDoesNotWorkIsRefused`, in `internal/cluster`.

**Cost.** None.
