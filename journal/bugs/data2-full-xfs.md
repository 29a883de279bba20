# DATA2: on a full XFS, a drive refused to rewrite pages that already had their space

**How it showed.** The review of 7fcd523 restarted an enclosure on a full XFS. The 33rd page that was rewritten in place got `ErrNoSpace`, and on a whole cluster reads then got no answer.

**Cause.** A drive calls `fallocate` for each chunk that it does not remember, and took that to be free if the chunk had space. XFS wants room for the whole range first.
So each such write spent ballast, and Bulk writes took what it gave up.

**Fix.** When `fallocate` finds no room, `FIEMAP` is asked whether the range has blocks of its own already.

**Test.** `TestAFullFileSystemTakesWritesToPlacesThatHaveSpace`, in `internal/enclosure`. It needs root and `mkfs.xfs`, and says so if it skips.

**Cost.** One more system call, only on a full host.
