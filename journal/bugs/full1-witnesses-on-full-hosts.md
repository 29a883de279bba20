# FULL1: witnesses moved to drives that had no room for the map

**How it showed.** In simulation, every host was full, and an enclosure was silent for 10 s. A minute after its return, two of the seven witnesses were blank.
Two other drives were then lost, and nobody could join, even once there was room. It was found while writing the test of what is left of [CORE3](core3-reads-without-room.md), and has not been tried on real processes.

**Cause.** The map's place on a drive was as sparse as the rest. `moveWitness` took a drive whose host was full, and the proposer went on when that refused the map.
The review of 7fcd523 had suspected a sibling: a map of over 32 KiB may not use the ballast, so on full hosts it could not grow, as it must after a power cut. A real drive did refuse such a write.

**Fix.** A drive now takes the first 2 MiB of its Fast space when it opens. Those hold the map, the heartbeats and the signpost.
A drive that was opened on a full host may still lack them. So one whose host is full is given the map before it is proposed as a witness. If it refuses, the witness moves to a drive with room, or stays.

**Tests.** `internal/cluster`: `WitnessesThatMovedWhileHostsWereFullSurviveTwoDrives`. The simulated drive sets nothing aside, so it shows the second half. `internal/enclosure`: `TheStartOfFastHasRoomOnAFullHost`.

**Cost.** 2 MiB of each drive's host. No change of format.
