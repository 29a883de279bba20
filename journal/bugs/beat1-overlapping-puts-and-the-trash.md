# BEAT1: PUTs that overlapped on one key were acked, and missing from the trash

Found by a tester of S3, with no fault.

**How it showed.** Eight clients each put one key 40 times, in a project with a trash. Of 320 acked versions one was live, and 151 were in the trash.

**Cause.** A PUT that sees a rival replace its key gives way: it is acked as if it had come just before, and writes nothing. No reader of the key can tell, but the trash can.

**Fix.** Where there is a trash, the loser puts its own inode there before its ack (`rivalry.keepLoser` in `fs/object.go`). That writes no record which the rivals share, so none of them starves.

**Test.** `test/projects`: `TheTrashKeepsEveryOneOfOverlappingPuts`.

**Cost.** One or two more swaps for such a loser, and the room that it takes in the trash. Not measured.
