# HELM5: fsck miscounted the subdirectories of a busy directory, and "repaired" the count

**How it showed.** A tester of the operator's tools had eight clients rename their own subdirectories within one directory, with no fault. 3 of 28 checks said `damaged`, and `--repair` stored a wrong count of links.

**Cause.** A scan can meet a renamed entry twice, or not at all. A problem counts if three scans agree on it and on the inode's ctime. But the writers of a busy directory do not write its inode.

**Fix.** Such a scan also sees a subdirectory with no name, or with two. It then does not judge the parent's count, if that has ever been busy (`doubtSubdirs`). No clock is needed.

**Tests.** `internal/fsck`: `SubdirectoriesThatAreBeingRenamedAreNotMiscounted` and `TheWrongCountOfABusyDirectoryIsStillFound`.

**Cost.** A count that is really wrong can go unreported while subdirectories are being renamed or made there, or until one that has lost its name has been mended or swept.
