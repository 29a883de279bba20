# SIZE3: wiping a slab that had been used stopped its drive, and one lost drive then took the others with it

**How it showed.** The review of 7fcd523 wiped a slab of the capacity plan, 38 GB and 85% full, on a real enclosure. The drive took no write for 4 s on ext4, and on XFS was declared lost after 20 s.
Replacing a lost drive's members wipes more slabs, so with such delays one failed drive took nearly all the others.

**Cause.** The wipe was one `fallocate` of some 250,000 extents, in the drive's only commit loop and under its watchdog.

**Fix.** The committer only notes the range, and punches it in turns of 10 ms between its commits (`enclosure/wipe.go`). Meanwhile zeros are laid over reads, and a write first zeroes its own chunks.

No checkpoint may pass an unfinished wipe, and the log would fill behind it. So the committer logs what is left as a new record of ordinary zero patches, and checkpoints go as far as that.
An opening does the same, and so does not wait either. No format changes, and an older build can replay those records. Such a checkpoint keeps the epoch from before the wipe, in case the record rots.

Having upkeep empty free slabs beforehand was the other option. That would still leave a wipe for whenever a slab is needed before it has been emptied.

**Tests.** Those of `internal/enclosure/wipe_test.go`, above all `TestADriveServesWhileItWipes` and `TestACrashInTheMiddleOfAWipeBringsNothingBack`, whose power cuts are on the fake disk.
One is run by hand, with writes, reads and new epochs going on throughout. These are single runs, on loop devices of a busy machine:

    go test ./internal/enclosure -run PlannedSize -v -wipe-dir /mnt/scratch

| | The wipe took | The slowest request |
|---|---|---|
| XFS | 36 s | 400 ms |
| ext4 | 9 s | 63 ms |

**Cost.** While a drive wipes, each commit may wait for a turn, and space comes back to the host gradually. The first write to each unpunched chunk writes 64 KiB of zeros.
A drive that restarts during a wipe is verified as usual. One whose log is too full to take the record finishes the wipe before it opens.
