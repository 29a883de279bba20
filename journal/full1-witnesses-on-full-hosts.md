# FULL1: witnesses move to drives that have no room for the map

**Still open.** No fix has been tried.

**How it showed.** In simulation, every host was full, and an enclosure was silent for 10 s. A minute after its return, two of the seven witnesses were blank.
Two other drives were then lost, and nobody could join, even once there was room. After a recovery, they could. It was found while writing the test of what is left of [CORE3](core3-reads-without-room.md), and has not been tried on real processes.

**Cause,** by reading. `moveWitness` takes a drive whose host is full, and `induct` goes on if the newcomer refuses the map.

**Test.** `internal/cluster`: `WitnessesThatMovedWhileHostsWereFullSurviveTwoDrives`, marked as expected to fail.
