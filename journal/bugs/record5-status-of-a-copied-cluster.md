# RECORD5: status of a cluster that was copied whole named no drive

**How it showed.** The review of 613619b0 copied every drive of a stopped cluster. Status said `CLUSTER_UNREACHABLE`, with advice about seeds and keys, although the runbook promises every path.

**Cause.** With no map to read, status reported only the first server's error.

**Fix.** If that error is a copy's, it asks each seed for its drives, and reports `DRIVE_COPIED` with their paths. Enclosures that are no seed cannot be known without a map.

**Test.** `internal/admin`: `TestStatusNamesTheDrivesOfAClusterThatWasCopiedWhole`.
