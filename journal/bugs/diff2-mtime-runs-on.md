# DIFF2: a diff misses a file whose mtime has run on

Found by [the black-box audit](../runs/black-box-audit.md), in the part `schedule` with seed 102. It is open, and has no marked test. No bytes are missed.

**How it showed.** `snapshot diff --full` listed a file as changed, and the diff by change marks did not. Its last write had been acked 0.2 s before the first snapshot's command began.

**To repeat it,** with no fault: five clients overwrite a file of 5 MB through four front-ends for 1.5 s, and stop. Make two snapshots at once, and compare both diffs.
In 4 tries of 8 the snapshots had the same bytes, mtimes about 0.2 s apart, and an empty diff. With 2 s between the snapshots, the diffs agreed in 20 tries of 20.

**Cause, by reading.** A busy file's inode holds a term, and `Inode.AttrAt` derives the mtime from that and the time of the snapshot. So one record gives two mtimes.
A mark leads only to records that have changed between the cuts. If the term is ended before the second snapshot, that is a change, and the diff has the file.
`shoal replicate` reads by the same marks, so a copy may keep the earlier mtime until the next run. That was not tried.

**Fixes to try.** Have the diff also look at the files whose terms were running at the first cut, which the marks of the period before it cover.
Or give a snapshot an mtime that depends on the record alone. The manual could also stop counting such an mtime as a change, but `rsync` on two snapshots would still see it.
