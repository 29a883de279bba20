# CREW2: a recovery that was cut short rolled a serving cluster back later

**How it showed.** A tester of the operator's tools killed `shoal recover` once one witness had the new map. The missing enclosures came back while that one was down, and the cluster served and grew.
When it returned, its map won. The new enclosure was gone from the map, and half of the acked objects could not be read, while status said healthy.

**Cause.** One chosen header of a later epoch outranks all others, but the other old witnesses could still make a quorum without it.

**Fix.** A recovery first retires every witness in reach, by a swap. A retired witness has no vote, but its map can still be read, by the next recovery. Only then is the new map installed.
The missing witnesses are too few to go on alone, unless they are five or more, of which the runbook already warns. If the old map moves on before all are retired, the recovery stops, and the front-ends rewrite those that were.

**Test.** `internal/cluster`: `ARecoveryThatIsCutShortRollsNothingBackLater`, which kills it before each of its Ops.

**Cost.** One more swap on each witness. A recovery that dies after retiring three must be run again, even if all the hardware comes back. Earlier builds take a retired witness for a rotten one, so that takes this build.
