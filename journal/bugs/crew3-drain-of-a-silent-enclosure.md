# CREW3: a drain that lacked room was accepted while its enclosure restarted

**How it showed.** A tester of the operator's tools repeated a drain that had been refused, while its enclosure was stopped for 6 s. It went on when the enclosure was back, filled the cluster, and every PUT got 507.

**Cause.** The checks were skipped unless a named drive was up. That was meant for hardware that has failed, but a silent drive may only be restarting.

**Fix.** A drain of silent drives must pass the checks of the fill, and of the number of drives and enclosures. `shoal declare-lost` waives them, and `shoal replace` waives the first.
The spare room for metadata was at first left unchecked. It is now judged on a map in which those drives are back, and both commands waive that too.

**Tests.** `test/restart`: `ADrainThatLacksRoomIsRefusedWhileItsEnclosureRestarts`. `internal/cluster`: `ADrainThatLeavesTooFewEnclosuresIsRefusedWhileItsOwnIsSilent` and `ADrainThatLeavesTooLittleRoomForMetadataIsRefusedWhileItsEnclosureIsSilent`.

**Cost, and limits.** Retiring a dead enclosure from a crowded or small cluster takes one more command.
Nothing is checked for a drive that its enclosure reports lost. What it held is rebuilt on the others whether it is drained or not.
