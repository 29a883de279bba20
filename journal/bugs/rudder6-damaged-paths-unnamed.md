# RUDDER6: `fsck` leaves some damaged paths unnamed

**Found by** the tester of the operator's tools. It takes damage beyond two drives.

| How it showed | Cause, by reading |
|---|---|
| A multipart object that had been rewritten in place since a snapshot was reported only as `<inode 0x...> (in a snapshot)` | `pathAndNote` in `fs/upkeep_check.go` stops on the way from the part to its object. Why it misses that link is not known |
| Of a damaged file's two hard links, only one was named | The census keeps one name for an inode |

**It is open.** No fix was tried. 613619b0 has it too.

**Marked test.** `TestEveryLinkOfADamagedFileIsNamed` in `internal/fsck`. It has the two links, and not the multipart object.
