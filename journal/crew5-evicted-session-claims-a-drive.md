# CREW5: a front-end that wakes claims a drive that has been wiped

**Still open.** A tester of the operator's tools showed it. No data is at risk.

**How it shows.** Front-ends are paused while an enclosure is replaced, and wake after its drives have been wiped. `shoal format` then says that such a drive already holds a cluster.

**Cause.** An evicted session writes a heartbeat to the witnesses of its old map before it learns of its eviction, and a blank drive takes the owner of its first write.

**A fix to try.** Heartbeats could name the drive's incarnation. But they must reach a witness that has restarted before the map records that, since the sessions agree on it through them.

**Test.** `internal/cluster`: `AnEvictedSessionLeavesARetiredDriveBlank`, which is marked as expected to fail.
