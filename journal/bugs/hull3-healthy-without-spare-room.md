# HULL3: status exited with 0 while only one more drive could go

It was what was left of [CORE4](core4-no-slabs-for-heirs.md). A tester saw it once, and the simulator showed it again.

**How it showed.** The default cluster had lost or retired three of its twelve drives, and had rebuilt all. Status said "HEALTHY Serving. Any 1 more drive can be lost", and exited with 0.
Promise P104 says that two more drives can go whenever it does. Their loss would have lost nothing, but some metadata would have taken no writes.

**Cause.** `SPARE_ROOM_LOW` was only a notice while one more drive could go.

**Fix.** It always makes the cluster degraded.

**Tests.** `test/restart`: `StatusIsHealthyOnlyWhileTwoMoreDrivesCanGo`. Two tests had expected such a cluster to be healthy: `DrainedHardwareIsNotNeeded` and `DeclareLostAfterAPowerCut`. They now allow that one problem, and no other.

**Cost.** Such a cluster stays degraded until it is given hardware, and the loop of a rolling upgrade waits for that. The default cluster is one after the loss of three drives, or of an enclosure.
In the simulator it was not after any of the 54 pairs of lost drives in different enclosures. Nor were five shapes of cluster, after any of 240 faults that had been mended.
