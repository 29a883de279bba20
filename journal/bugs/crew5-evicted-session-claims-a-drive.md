# CREW5: a front-end that wakes claims a drive that has been wiped

A tester of the operator's tools showed it. No data is at risk.

**How it showed.** Six front-ends were paused while an enclosure was replaced, and woke after its drives had been wiped. `shoal format` then said that such a drive already held a cluster.

**Cause.** An evicted session writes a heartbeat to the witnesses of its old map before it learns of its eviction, and a blank drive takes the owner of its first write.

**Fix.** A session that has been silent for 5 s reads a witness's header before each heartbeat, and passes over one that has never had a header. It does so until it has been back for 5 s (`mayBeEvicted`).

**Test.** `internal/cluster`: `ASessionThatWasLongCutOffLeavesARetiredDriveBlank`.

**Cost.** One more round trip in each of those heartbeats. If three witnesses are blank, so that the map has no quorum, such a session no longer returns to service before the recovery.

**Still open.** A heartbeat that was on its way when the pause or the cut began can still arrive. `AnEvictedSessionLeavesARetiredDriveBlank` shows that, and is marked as expected to fail.
Only the drive could refuse it, which takes a new kind of write that claims nothing, and so a new version of the protocol. That has not been tried. The drive's incarnation will not do: heartbeats must reach a witness that has restarted before the map records that.
