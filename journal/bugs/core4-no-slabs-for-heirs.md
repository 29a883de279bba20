# CORE4, OPS3: status said that any two drives could be lost, when losing them stopped the metadata

**How it showed.** After a large drain, or the death of one of four enclosures, one or two lost drives left some groups out of service, and reads hung. So did some pairs in a new cluster of 3+2+2 drives. The review of 7fcd523 found it.

**Cause.** Each lost member needs a free slab on a suitable drive. `Tolerance` counted only copies, and `drain` checked only that the members fitted.

**Fix.**
- A group that finds no heir [still serves reads](core3-reads-without-room.md).
- `Tolerance` counts the free slabs, and if they are scarce tries every drive and every pair through the policy. Above 64 drives it tries no pairs, and then claims only one.
- Status lowers `can_lose`, and says `SPARE_ROOM_LOW`. The cluster is then degraded. Until [HULL3](hull3-healthy-without-spare-room.md), it was only a notice while one more drive could go.
- A drain that would bring this about is refused. A format or a growth makes fewer groups until any two drives can go, and a format is refused if none can. `replace` adds none for the drives that it replaces.

**Tests.** `internal/cluster`: `ToleranceCountsTheSlabsThatHeirsNeed`, `ADrainMustLeaveSlabsForHeirs` and `ANewClusterServesWithoutAnyTwoDrives`.
`FailedEnclosureLeavesTheMapAndComesBack` had asserted the false claim, and now counts copies.

**Cost.** Uneven clusters get less room for metadata: 8 groups for 3+2+2 drives, where there were 10, and 16 for 12+3+3, where there were 27. A cluster cannot shrink as far as it could: the default one no longer drains from four enclosures to three.
Trying the pairs takes status about 10 ms with 12 drives. With 528 the count is enough, and takes 0.07 ms.
