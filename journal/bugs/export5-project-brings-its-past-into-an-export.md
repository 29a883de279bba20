# EXPORT5: a project that was moved into an export showed its past

**Found by** a tester of 613619b0.

**How it showed.** A private file was deleted, and its project was then moved into an export. A client of that export read the file in a snapshot.

**Cause.** If the export lay above the project's top, only the part of the path below the top was checked as of the snapshot.

**Fix.** The snapshot has the top's parent. From there the live tree is climbed to the export, and no directory on the way may have been moved since the snapshot. A granted prefix above the top is checked in the same way.
To store the whole path with each snapshot would be exact, but needs a new format, and older snapshots would lack it.

**Price.** Once a directory between an export and a project is renamed or removed, that export refuses the older snapshots. The export of `/` or of the project itself still serves them.

**Test.** `TestAProjectThatIsMovedIntoAnExportDoesNotShowItsPast` in `test/projects`.

**What is left.** A key that is granted a whole bucket reads the snapshots of a project that was moved into that bucket.

**Marked test of what is left.** `TestAProjectThatIsMovedIntoABucketDoesNotShowItsPast` in `internal/s3`.
