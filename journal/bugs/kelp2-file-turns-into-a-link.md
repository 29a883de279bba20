# KELP2: a listing left out a key whose file was being replaced by a link to a file

Found by a tester of S3, with no fault.

**How it showed.** A link and a file were renamed over `d/latest` in turn. 11 of 230 listings lacked that key, while every HEAD found it.

**Cause.** If an entry's inode has gone, the listing reads the entry again. It accepted only one of the same kind.

**Fix.** It follows a link that it finds there.

**Test.** `internal/fs`: `AListingKeepsAKeyThatTurnsFromAFileToALinkOrBack`.

**Cost.** None.
