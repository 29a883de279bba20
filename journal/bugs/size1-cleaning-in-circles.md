# SIZE1: on large drives, cleaning copied the same data round and round

**How it showed.** The review of 7fcd523 filled six segments of 5.9 GB, and deleted two files in five. With one lookup a second, each segment that was 59% live
became a new one that was 59% live, and no space came back.

**Cause.** `clean` reckons its gain on full segments. But the cleaner's segment was closed after 3 s idle or 30 s open, and its rests and its copies are longer than that.
It was also closed between any two steps while another session had no room, although closing a segment that is begun frees nothing.

**Fix.** `beginLongCopy` keeps begun segments open until they are full, for a whole round of cleaning. The same goes for a rebuild that copies a segment into narrower stripes.

The test found one more circle. The last sparse segment of a share is copied into the clients' open segment. If files were slow to point at the copy, it looked dead,
so that segment was closed, and was the last sparse one in its turn. `keepClosingDead` now leaves a segment alone while any of its data is not `Done`.

**Tests.** `TestSlowCleaningFillsItsSegments` in `internal/stripe`, and `TestCleaningGivesSpaceBackThoughADriveIsSlow` in `test/fullsize`.

**Cost.** None was measured.

**Not changed.** In a cluster over 75% full, a trickle of flushed small writes still opens a segment of its own, and closes it nearly empty. Cleaning then merges those.
