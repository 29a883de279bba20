# DATA4, REPAIR5: when disks paused, sound data was called lost

**How it showed.** The review of 7fcd523 paused every disk for 6 s under 600 readers. No drive was lost, yet about 150 reads ended with `NFS3ERR_IO`.
In the same state `shoal fsck` named sound files as damaged, and a rebuild recorded their segments so.

**Cause.** A drive whose backlog has not moved for 3 s answers `ErrDriveLost`, and so does one that is about to be reopened. `mayReturn`, which reads,
rebuilds and fsck all ask, waited only for `ErrUnreachable` and `ErrIncarnation`.

**Fix.** Only the map says that a drive is not worth waiting for. `mayReturn` now waits after every error but `ErrInvalid`, until the map has the drive as gone.
The simulation has the fault: `Drive.SetStalled`.

**Tests.** `TestAReadWaitsForDisksThatPause` and `TestDataOnDisksThatPauseIsNotCalledDamaged`, in `internal/stripe`.
`TestAReadDoesNotWaitForDrivesThatAreLost` holds the other side.

**Cost.** A read of data that is really beyond repair gets its error only once the map has recorded the last loss, about a second later.
