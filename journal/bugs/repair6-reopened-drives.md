# REPAIR6: a drive that was reopened after a hang had its sound metadata thrown away

**How it showed.** Two drives were given up for a second, and came back with every byte. A third had rotten pages. Hundreds of 1,000 objects could then not be read. The review of 7fcd523 found it.

**Cause.** A member on a lost drive was replaced and forgotten at once, though an enclosure reopens such a drive after 0.4 s.

**Fix.** It becomes an [absentee](repair1-replaced-copies.md) like any other. It is not waited for, but it is taken back. One that fails again before it has been verified stays out
while two members are Full, so that a drive which keeps hanging cannot keep a rebuild from ending.

**Tests.** `test/restart`: `DrivesThatAreReopenedBringTheirMetadataBack`. `internal/cluster`: `DrivesThatAreReopenedAreTakenBack`. The model check's `W` fault.

**Cost.** That of REPAIR1, and it needs the same feature.
