# HALYARD10: after a rename over its directory, an unlinked, open file loses that directory in the trash

It was [a lead](leads.md), which the tester of the clients confirmed in 2 of 2 runs. No bytes are lost.

**How it shows.** On a native mount, `old/f` is open and unlinked. After `rename("new", "old")` and the `close`, the trash has the file as `.shoal-unlinked-X/.shoal-unlinked-Y`, and not below `old`.
A restore of the parent brings that hidden directory back. After an `rmdir("old")`, the file comes back below `old`.

**Cause,** by reading. [GUEST10](guest10-three-differences.md)'s fix moves such files to a new hidden directory, which has no former name for the trash to use.

**Fix.** [The cluster now keeps open files](../design/lingering-files.md), so the file goes to the trash at its `unlink`, under its own name. The `rename` is one call.

**Test.** `test/mount`: `AnUnlinkedFileKeepsItsReplacedDirectoryInTheTrash`.
