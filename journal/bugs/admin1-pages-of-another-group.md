# ADMIN1: after an old drive was put back, two lost drives left pages damaged for good

**How it showed.** A drive was replaced, the cluster grew, and the old drive was put back. Status was healthy. When the two other drives of a group failed, a fifth of all PUTs got 500,
and the group's rebuild never ended. The tester of the operator's tools found it.

**Cause.** The old drive's slab had been another group's. A rebuild goes only as far as its own group has written, so the foreign pages beyond that stayed on a member that became Full.
Each looked like a damaged copy, and when its cell was first claimed, only blank heirs were left to say otherwise.

**Fix.** A rebuild reads the marks of the whole tract. Where a member that is not Full has a mark and a garbled header in a cell that the group has never used, it zeroes them.
A claim also passes over a damaged cell. And a retired enclosure's drives are no longer admitted in a later one at the same addresses.

**Tests.** `internal/cell`: `AnOldDiskKeepsNoPagesOfAnotherGroup` and `LeftoversDoNotMakeAGroupWaitForItsAbsentee`. `internal/cluster`: `ARetiredEnclosuresDrivesDoNotFitItsSuccessor`.

**Cost.** A rebuild or a restart reads four bytes from each member for every cell, where it read them only for those in use. No change of format.
