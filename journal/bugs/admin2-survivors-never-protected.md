# ADMIN2: after three dead drives, the files that survived were never protected again

**How it showed.** A tester of the operator's tools lost three drives, and restored every file that fsck named. Status still said that data was unavailable, and a drain of those drives stayed at 0%.
One more drive then lost 69 of 700 files.

**Cause.** A rebuild skipped every segment with more than two strips missing. Small pieces that lay wholly on the other strips could still be read, with no redundancy, and kept the segment alive.

**Fix.** Once all the missing strips are on drives that the map has as gone, what can be read is copied into new stripes. Damaged pieces stay where they are, so a drive that comes back still helps.
Nothing is copied while one of those drives is only silent, since an outage of two enclosures would otherwise have much of the cluster copied.

**Test.** `TestWhatSurvivesThreeLostDrivesIsProtectedAgain`, in `internal/stripe`.

**Cost.** Until its damaged files are deleted or restored, such a segment is tried again every minute.
