# REPAIR4: one dead drive and two bad sectors, in different pages or stripes, lost data

**How it showed.** The review of 7fcd523 gave two drives one sector each that fails with EIO until it is written again, and killed a third drive. No page and no stripe had more than two
drives at fault, yet a third or more of the objects could not be read.

**Cause.** Any error of a read lost the whole drive. It was reopened, met the sector again, and so on for ever, since front-ends rewrite only what they have read.

**Fix.** The enclosure passes a bad block on as rot (`enclosure/sector.go`). It reads as bytes of 0xff, which fail the front-ends' checksums, and they write it again.

- A block is bad only if it fails twice, 50 ms apart, while the disk can read the start of the log. A disk that fails every read loses the drive, as before, and keeps its bytes.
- A read never writes. Overwriting the block on the spot would be simpler, but could race with a write, and would destroy what a passing fault had only hidden.
- A write to part of a bad block replaces the rest with 0xff. That covers the labels and superblocks too.
- A bad block in the log ended its replay at first. That [lost data](drive1-bad-sector-in-the-log.md), so the drive now waits for it, and then skips only that record.

**Tests.** In `internal/enclosure`: `TestADeadDriveAndTwoBadSectorsLoseNothing`, with a front-end on real enclosures over a fake disk, and those of `sector_test.go`.
The simulation has the fault as `Drive.WearOut`: `TestTwoMoreDrivesCanBeLostOnceBadSectorsHaveBeenMended`, in `test/restart`. That shows only what front-ends make of such blocks.

**Cost.** Each request that meets a bad block takes 50 ms more, until the block has been written. As after any rot, the drive is then verified as a whole.
