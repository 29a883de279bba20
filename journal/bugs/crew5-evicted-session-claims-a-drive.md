# CREW5: a front-end that wakes claims a drive that has been wiped

A tester of the operator's tools showed it. No data is at risk.

**How it showed.** Six front-ends were paused while an enclosure was replaced, and woke after its drives had been wiped. `shoal format` then said that such a drive already held a cluster.

**Cause.** An evicted session writes a heartbeat to the witnesses of its old map before it learns of its eviction, and a blank drive takes the owner of its first write.

**The first fix, since removed.** A session that had been silent for 5 s read a witness's header before each heartbeat. But a heartbeat that was on its way when the pause began could still arrive.

**Fix.** A heartbeat is a CAS that expects the cluster's ID in the witness's header, and a CAS that does not match claims no drive.

It had been thought that this would take a new version of the protocol. It does not: an earlier enclosure serves the CAS, and is merely claimed as before.
The drive's incarnation would not do, since heartbeats must reach a witness that has restarted before the map records that.

**Tests.** `internal/cluster`: `AnEvictedSessionLeavesARetiredDriveBlank` and `ASessionThatWasLongCutOffLeavesARetiredDriveBlank`.

**Cost.** Each heartbeat compares 8 bytes. An emptied witness stores none until it has been given the map. So with three blank, when the map has no quorum either, front-ends stop serving.
