# SPARSE1: enclosures that came and went filled a cluster that held little

Seen once [on separate machines](../runs/speed-work-on-machines.md), when healthy enclosures were avoided 29 times.

**How it showed.** Writes got ENOSPC in a cluster that was a third full. Nothing was lost.

**Cause.** A closed segment keeps its whole zones. Every session closed its begun segment when an enclosure was avoided, and again when it returned.
The cleaner did the same with the segment that it was filling, so it made segments as sparse as those that it emptied.

**Fix.** The return of one of many enclosures closes no begun segment. And above 87.5% full, or while a writer has no room, an appender gives up at most one begun segment in 30 s for the pace of its drives.

**Test.** `internal/stripe`: `EnclosuresThatComeAndGoDoNotFillACluster`, in which one is avoided every 0.6 s, and `FewSegmentsAreGivenUpWhileRoomIsShort`.

| The first change is in every row | Runs that were refused | Virtual time to write a third of the capacity |
|---|---|---|
| A return closes no begun segment (0f792bba) | 10 of 10 | |
| The cleaner never gives up two in a row | 1 of 40 | about 100 s |
| ...nor do clients, within 30 s, while room is short | 0 of 15 | 96 to 137 s |
| **Nobody gives up two within 30 s while room is short** | 0 of 115 | 53 to 63 s |

The second row was merged after three runs, and was wrong. The test's writers pause for 8 s in all, and its drives need about 5 s more.

A wrong guess: that sessions made it worse by closing a segment that they were using, whenever another had no room. Leaving that out changed nothing once the last row was in.

**Price.** In a nearly full cluster, a second drive or enclosure that turns slow within 30 s of the first sets the pace of writes for the rest of that time.
Each avoidance still closes segments while there is room, so a cluster can reach 87.5% that way, and its writers then wait for cleaning.
