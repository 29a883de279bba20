# SPADE4: `tar` and `cp -a` failed on other Linux machines while any file of the tree was unlinked and open

Found by the tester of [the fix for USER7](user7-removed-lock-file.md), which had caused it.

**Cause.** Linux gives `ESTALE` to an open of a file with no links, and every `.nfsXXXX` file had none for other machines.

**Fix.** That is now so only of a file that is locked when it is hidden, as a lock file is when its holder removes it. A backup still fails on such a file while it lasts, which is the price of USER7's fix.

**Test.** `internal/nfs`: `TheNameUnderWhichLinuxKeepsAnUnlinkedFileIsNotCountedElsewhere`.

**Cost.** Such a rename reads the file's locks.
