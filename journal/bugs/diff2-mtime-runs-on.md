# DIFF2: a diff misses a file whose mtime has run on

Found by [the black-box audit](../runs/black-box-audit.md), in the part `schedule` with seed 102. It is open, and `TestADiffHasAFileWhoseMtimeHasRunOn` is marked. No bytes are missed.

**How it showed.** `snapshot diff --full` listed a file as changed, and the diff by change marks did not. Its last write had been acked 0.2 s before the first snapshot's command began.

**To repeat it,** with no fault: five clients overwrite a file of 5 MB through four front-ends for 1.5 s, and stop. Make two snapshots at once, and compare both diffs.
In 4 tries of 8 the snapshots had the same bytes, mtimes about 0.2 s apart, and an empty diff. With 2 s between the snapshots, the diffs agreed in 20 tries of 20.

**Cause.** A busy file's inode holds a term, and `Inode.AttrAt` derives the mtime from that and the time of the snapshot. So one record gives two mtimes.
A mark leads only to records that have changed between the cuts. If the term is ended before the second snapshot, that is a change, and the diff has the file.
The test shows it in virtual time, with snapshots 1 ms apart in 30 runs of 30.
It also shows with a minute between them if the session that began the term has died, until a client looks at the file or the sweep comes to it.
The mtime stops 1 s after the term, which is at most 1.4 s after it was last renewed.

**A copy is right.** `shoal replicate` reads by the same marks, but stores both ends of the mtime's run, and a restore derives it from the time of the snapshot.
`TestACopyHasTheMtimeThatHasRunOn` restores two copies of one unchanged record, each with its own snapshot's mtime. It fails without that derivation.
**Directories do not matter,** since neither diff counts their mtimes.

## Why it is open

The diff needs the files that were busy at the earlier cut, and nothing on flash lists those. These ways were weighed by reading. None was built.

| Way | What is wrong with it |
|---|---|
| Give a snapshot an mtime that depends on the record alone | Overwrites in a term leave the record alone. Two snapshots would have other bytes under the same size and mtime, and `rsync` would miss real changes. Existing snapshots would change too, unless new ones had a flag |
| Also read the marks of the period before the earlier snapshot | A project's first snapshot has none, and they are swept with the snapshot that began the period, as after each replication. Every diff would read two periods |
| Have the session that keeps a term mark the file after each cut | No cut waits for that, and the session may be dead. It would only narrow the bug |
| Read everything if the snapshots are under 2 s apart, or make the second wait so long | The same: it misses the dead session. The first also makes a diff cost as much as the project, or the cluster, is large |
| Date a snapshot 1.4 s after its cut, when every term has run out | Every snapshot would take that long, or lie in the future. Its time is also compared with those of changes to the live tree |
| Write a durable record before a term begins, and keep it while two snapshots have that term | This would cure it, but for existing snapshots. It is a new stored form, with a sweep of its own, and a swap more for a contended checkpoint |

The last is the one to build.
