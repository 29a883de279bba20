# RUN10: a drain removed an enclosure that still held data, if hardware was added during its scan

**How it showed.** The review of 7fcd523 suspected it. The second tester of the operator's tools paused `shoal drain` at the start of a scan, added an enclosure, and held the last segments in mid-move.
The tool woke and said that the enclosure held nothing. Two more lost drives then lost ten objects of ten.

**Cause.** The scan went by the map that it began with, and passed over every segment that named a newer drive. A drain that was cancelled and begun again between the scan and the removal had the same effect.

**Fix.** A scan that meets such a segment begins again under the newer map. Cancelling a drain sets the drive's `Since`, and the removal is made only if that is as it was for the scan.

**Tests.** `TestAScanThatAGrowthOvertakesMissesNoSegment`, in `test/restart`, and `TestADrainThatWasCancelledMeanwhileIsNotTakenForDone`, in `internal/cluster`.

**Cost.** None. A cancellation by a tool of an earlier build is not noticed.
