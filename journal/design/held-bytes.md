# A limit on the deleted data that a project holds

**The problem.** A team kept its last two checkpoints of 256 MiB under `--quota 1GiB --trash 7d`. At its 17th, everybody got ENOSPC. It was listed with 754 MiB and as `ok`, and status said "Delete something".
Snapshots and lingering files had since added two more ways to do that.

| Option | Outcome |
|---|---|
| Count it all towards the quota | Not built. A delete would no longer help, and users can neither see nor empty the trash |
| Purge the oldest trash when there is too much | Not built. A runaway `rm` would purge what the trash is there to save |
| **A second limit, by default the quota** | Chosen. A team can take twice its quota, and no more |

Front-ends read the projects' records every 2 s anyway. So all three figures are kept there, and no request does more than compare them.

## What counts

**A deleted file lingers for a minute even if nobody has it open.** To count those would refuse a team that deletes its quota's worth and writes on, which is just what a team at its quota is told to do.
So a file counts only while a mount holds it. The others [give way within seconds when room is short](lingering-files.md).
A file that its own remover has open stays in the quota, as on a local disk, since it can still be written.

**A snapshot held a deleted file only once that had stopped lingering.** At 1 GB/s a team would have been 60 GB past its limit by then. The measurement passes that file's inode anyway, and now counts its length meanwhile.
For a sparse file or a clone that is too much, for that minute.

**Measuring all snapshots rests 50 times as long as it works,** which may be hours. But only a project's latest snapshot gains from deletes. So the last two of each project with a limit are measured apart, with a rest of four times.

**Overwrites are refused too,** as they are not at the quota. Under hourly snapshots, a database that never grows would otherwise hold 256 copies of itself.

## What it does not bound

- Files with names in two projects that only other projects' snapshots hold: [SNAP7](../bugs/snap7-linked-files-held-for-nobody.md).
- The first bytes of an overwritten clone, or object of parts: [HOARD1](../bugs/hoard1-overwritten-base.md).
- A client that holds its files only now and then, so that they are in their grace whenever it writes. No mount does that.

## Independent trials

These ran through native mounts, on real processes. No node failed during them.

| Trial | Outcome |
|---|---|
| The team above, on a default `shoal up` | EDQUOT at its 7th checkpoint, with the cluster 6% full. Another team wrote on |
| 48 MiB under snapshots, deleted, overwritten, truncated, moved out, or deleted as objects of parts | 48 MiB held in each case |
| The same as clones, or with hard links | Counted for nobody, or for another project: [SNAP7](../bugs/snap7-linked-files-held-for-nobody.md) |
| 48 MiB deleted while open, on the same mount and on another | Counted as used, and as held. Neither stayed once closed |
| An overwrite at the limit: plain, with write-behind, and through a mapping | EDQUOT from `fsync`, `msync` and `close`. Both mounts then read the old bytes |
| Renames, `rm -r`, `shoal rm -r`, a move into `.trash` and restores at the limit | All went on. A create succeeded 0.6 s after the trash was emptied |
| The last release's cluster, stopped and started with this build, with more trash than quota | `shoal upgrade` warned. The limit applied only after it |
