# CLIFF1: an enclosure that was given another's drive took it when its owner restarted

**Found by** the review of 25d8cf4e. It came with the fix of [FLASH2](flash2-hung-disk-stops-the-start.md).

**How it showed.** An enclosure got one `--drive` too many, which a neighbour on the same machine was serving. It started, and status said HEALTHY, since the map has no such slot.
When the owner was restarted, as in an upgrade, the mistaken one got the lock first, and the owner had lost a drive.

**Cause.** FLASH2's fix guessed that a lock was a dead process's if another of the drives was free. The slot then kept trying.

**Fix.** The guess has gone. An enclosure that ends without getting a drive closed says so itself, by a second lock on the descriptor that its hung thread keeps (`enclosure/abandoned.go`).
Only such a drive is waited for. Any other that is in use stops the start. One that appears later, and is found in use before the slot has ever had it, is given up until the next start.

| Option | Verdict |
|---|---|
| Go by the drive's owner | It is a hash of addresses and a slot, which the enclosure cannot work out |
| Find the holder in `/proc/locks`, and see whether it lives | That shows nothing of another container |
| A mark that the living hold | An earlier build holds none, so its drives would look free just during an upgrade |
| A mark that the dead leave | Chosen. A process that is killed leaves none, but keeps all its drives locked, which stopped the start before too |
| Record an identity of the enclosure on each drive | Not built. It is a format, and a drive that has been moved must still be reported as misplaced |

**Tests.** `internal/enclosure`: `AnEnclosureThatIsGivenAnothersDriveDoesNotStart` and `AnothersDriveThatAppearsLaterIsNotTakenWhenItsOwnerStops`. Both failed without the fix.
`AnEnclosureStartsWithoutADriveThatItsDeadProcessStillHolds` stood a bare lock in for the dead process, which is this very mistake. It now closes an enclosure whose drive hangs.

A tester found that the mark came only after the 5 s that a stop waits. A process that was killed meanwhile, or was still waiting, held just its hung drive, unmarked, and the next refused to start.
25d8cf4e started then. The mark is now set when the closing begins: `AnEnclosureStartsWithoutADriveThatItsLastProcessIsStillClosing`.

**Price.** A drive that an earlier build has left hung stops the first start of this one, until that `--drive` is pointed elsewhere or the disk answers.

**Limit.** If the owner is down when the mistaken enclosure starts, that opens the drive like any misplaced one. The cluster writes nothing to it, and status says DRIVE_MISPLACED.
The owner then refuses to start, and names the drive.

**On real processes,** a tester saw those two outcomes. The enclosure also started at once after SIGKILL and SIGTERM, with one drive missing and one behind a link, and took back the missing drive and a blank one. No real disk was made to hang.
