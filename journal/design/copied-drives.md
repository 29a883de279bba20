# A copy of a drive has no vote

**The problem.** Copies of two enclosures [split the map](../bugs/tool9-server-leads-to-a-copy.md). Yet an old copy of one or two drives must still be rebuilt with no operator,
and a cluster that has been restored as a whole must still open.

## How a copy is noticed

| Option | Verdict |
|---|---|
| The device's number, or the file system's id | They can change at a reboot, and then a power cut would need an operator |
| The inode's number | A fresh file system gives a copy the same numbers, and some make them up at each mount |
| The file's time of birth | Chosen. No program can set it. It is used only on file systems that are known to store it exactly |

Each label has its file's birth. A drive is a copy only if *no* file is its own. The first idea was "any file", but an opening does not sync Bulk's label, so a
power cut just after an adoption would have made a copy of the drive again. One file that is the original is enough, since no twin can run without it.

Earlier builds write 0 there, and ignore the word. So an enclosure can go back, and a copy that was taken under an earlier build is not noticed.
Only ext4, tmpfs, [XFS and overlayfs](../runs/trials-of-copied-drives.md) were tried; the other file systems are listed for what their formats store.

## What becomes of it

A copy is reported as a lost drive that has an incarnation. Earlier front-ends take it for lost, and the protocol needs no new version.

| Option | Verdict |
|---|---|
| Serve it, and have front-ends discount its votes | Ops on witnesses name no incarnation, so every vote would need probes around it |
| Wipe it | That destroys what may be needed a moment later, and rebuilds everything where only the recent is missing |
| Have a front-end adopt it, as an old disk | Chosen |

The first session adopts copies if every group can be read without them, after a map has been chosen without them. Otherwise `shoal adopt` does, on the drive's own machine,
so it works with no cluster running. It rewrites one label. A file that gives consent was rejected: it would be copied along, and earlier builds refuse a directory that has one.

**A wrong guess.** That seemed enough. But once two enclosures' copies have been adopted in turn, the *originals* are the twins, and nothing marks them. So the adopting map sets the drive's
`VotesFrom`, and a header from before that epoch has no vote. Each later restart that cannot show its descent raises it. An operator's adoption sets none, and is the operator's word that the originals are gone.

**Cost.** Two system calls for each file at an opening. A copy costs two more epochs, and is away for about a second, in which its groups take heirs. Nothing on a request's path.
