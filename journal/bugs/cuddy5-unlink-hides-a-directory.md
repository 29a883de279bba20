# CUDDY5: an `unlink` on a native mount can hide a directory that has just taken the name

Found by the tester of the clients, by reading.

**How it shows.** A program unlinks a file that is open on its mount. Just then another machine removes that file, and puts a directory under its name.
The `unlink` succeeds where it should get EISDIR, and the directory becomes `.shoal-unlinked-*`. It stays there with its contents, and the mount logs "an unlinked file is left behind".

**Cause.** Such an `unlink` is a LOOKUP and then a RENAME (`mount/unlinked.go`), and a RENAME moves whatever has the name.

**What was weighed.** A front-end cannot tell this RENAME from the one by which `rmdir` hides a directory. The mount could look the hidden name up and move a directory back, as `adoptHiddenDir` does.
That would cost each such `unlink` a round trip, and the name would still be absent for a moment.

**Fix.** [The cluster now keeps open files](../design/lingering-files.md), so an `unlink` is one REMOVE, which refuses a directory. That saves the LOOKUP.

**Test.** `test/mount`: `AnUnlinkHidesNoDirectoryThatHasJustTakenTheName`.
