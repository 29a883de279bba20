# EXPORT5: a project that was moved into an export showed its past

**Found by** a tester of 613619b0.

**How it showed.** A private file was deleted, and its project was then moved into an export. A client of that export read the file in a snapshot.

**Cause.** If the export lay above the project's top, only the part of the path below the top was checked as of the snapshot.

**Fix.** The snapshot has the top's parent. From there the live tree is climbed to the export, and no directory on the way may have been moved since the snapshot. A granted prefix above the top is checked in the same way.
To store the whole path with each snapshot would be exact, but needs a new format, and older snapshots would lack it.

**Price.** Once a directory between an export and a project is renamed or removed, that export refuses the older snapshots. The export of `/` or of the project itself still serves them.

**Test.** `TestAProjectThatIsMovedIntoAnExportDoesNotShowItsPast` in `test/projects`.

## Whole buckets

That left a key which is granted a whole bucket. It read the snapshots of a project that had been moved into that bucket, since only a prefix was checked.

**Fix.** A bucket is checked as a prefix is, unless the key may read all buckets.

By itself that would have refused honest clients: a team that renames `runs/` inside its own bucket would lose the snapshots of every project below. So the climb is now also made when a snapshot is,
and its result is stored in the snapshot's record, in 8 bytes for each directory (the feature `snapshot-ancestors`). Later renames then hide it from no bucket, prefix or export that it lay in.

**Price.** One more read when a snapshot is made. A snapshot from before the feature still goes by the live tree, so a key for one bucket can now be refused it after such a rename. A key for all buckets still reads it.

**Tests.** `internal/s3`: `AProjectThatIsMovedIntoABucketDoesNotShowItsPast`, `ARenameWithinABucketHidesNoSnapshot`.

**A rename during the cut.** A tester renamed a directory above the project while snapshots were made. Of 19 that were made, 4 lacked their ancestors, and the next rename hid them from their own bucket's key.
Such a snapshot now makes another cut, up to three in all. Then none of 12 did. One beside a directory that is renamed all the time can still be refused.
The test is `ASnapshotKnowsItsAncestorsThoughOneIsRenamedMeanwhile` in `test/projects`.
