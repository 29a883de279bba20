# Rot, and other programs' writes

*2027-01-04. In force.* One bad block makes everything on its drive suspect, until the whole drive has been verified. And an enclosure uses inotify
to notice when another program writes to a drive's files, and then has that drive verified too.

Commits: 0eb6206 built both rules, and 6ad6aac made every reader report the rot that it meets. The other ways to notice writes were not built.

**The problem.** [An audit](../runs/final-audit.md) flipped bytes on two running drives, waited for `shoal status` to say healthy,
emptied two more, and lost data. Readers had mended the blocks that they met, and told nobody. Our own test had hidden this,
by waiting for `fsck` as well. `TestHealthyAfterRotMeansThatTwoMoreCanGo` waits for status alone. On the old code, status
said healthy 2.2 s after the flips, and a file was then unreadable for good.

There are two causes, and each has its cure.

## What one bad block says about the rest

A bad block, page or copy of the map now sets its drive's `Rotted` epoch in the map. All that the drive holds is then
suspect, as it then was after any restart ([no longer](restarts.md)), and the usual rebuild verifies it. A log record needs no rule: it is read only at a restart.

- **No endless loop.** Rot is reported only in bytes that were trusted. So what the verification of a suspect drive finds does not start another.
- **No false alarm.** A row of a stripe that was never acked may be half written. So only rows that hold live data count, and only if the zone
  still belonged to the same segment after the read.
- **No storm.** A drive is marked as rotted at most once in 5 s. A finding in between waits in the session that made it, where status cannot see it.
  So status does not trust a drive for 8 s after each mark, which is its *probation*. A drive that keeps rotting keeps the cluster degraded, as it should.
- **No starvation.** A restart interrupts the current round of rebuilding, and the rebuild of each of the drive's metadata groups. If rot did so too,
  they could be interrupted every 5 s. So rot starts a round but does not interrupt one, and it leaves alone a group's member that is being rebuilt.

With two drives silently flipped under load, the cluster was healthy again after about 9 s, nearly all of it probation.

## A controller knows who writes to its flash

The audit's rot was not silent: it went through the kernel, which can tell the enclosure. The drive then stops, and returns
as a new incarnation. The difficulty is to tell other writes from the drive's own. These options were argued, not measured:

| | |
|---|---|
| Compare times of change | Under load the drive's own writes move them all the time |
| A file lease from the kernel | Cannot be held by a process that has the file open twice, as direct I/O needs |
| fanotify, which names the writer | An event for each of the drive's own writes; usually forbidden in containers |
| inotify with `IN_EXCL_UNLINK` (chosen) | The drive opens each file by a second name and removes that, so its own writes raise no event |

The enclosure tries this on a scratch file first.
On a file system where it did not work, a drive would take its own writes for another's, and never serve. Closing a file that was open
for writing counts too, for a write through a mapping leaves no other trace. So a mere `touch` costs a verification. The
fault tests used to open a drive's files for writing when they copied it, and now open them only to read. `lsof` shows the files as
`shoal.opening (deleted)`.

## Not done

- Silent rot on a drive where none has been met is still invisible, until the scrub gets there.
- Status does not say how long ago everything was last scrubbed. That would take a write for each segment in each pass.
