# CREW3: a drain that lacked room was accepted while its enclosure restarted

**How it showed.** A tester of the operator's tools repeated a drain that had been refused, while its enclosure was stopped for 6 s. It went on when the enclosure was back, filled the cluster, and every PUT got 507.

**Cause.** The checks were skipped unless a named drive was up. That was meant for hardware that has failed, but a silent drive may only be restarting.

**Fix.** A drain of silent drives must pass the checks of the fill, and of the number of drives and enclosures. `shoal declare-lost` waives them, and `shoal replace` waives the first.

**Tests.** `test/restart`: `ADrainThatLacksRoomIsRefusedWhileItsEnclosureRestarts`. `internal/cluster`: `ADrainThatLeavesTooFewEnclosuresIsRefusedWhileItsOwnIsSilent`.

**Cost, and limits.** Retiring a dead enclosure from a crowded cluster takes one more command. The spare room for metadata is still not checked for silent drives, and nothing is for a drive that its enclosure reports lost.
