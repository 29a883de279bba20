# CORE9: with metadata full, deleting files here and there freed no room

**How it showed.** Metadata was filled with 5,700 small files, and every third was deleted. Ten minutes later not one could be made. The review of 7fcd523 found it.

**Cause.** Fullness counts pages. A leaf was merged only when it was under a quarter full, and new inodes never go into old leaves.

**Fix.** Once 80% of the pages are in use, and until 70% are, the sweep packs leaves (`tree/pack.go`). It splits off as much of a leaf as its left neighbour has room for, merges that, and goes on to the right.
The ration of merges does not apply. In one run of the test, before the fix for [PACK1](pack1-merge-never-ends.md), 474 of 702 pages were then in use, against 438 if the oldest third was deleted, and a limit of 596.
A leaf is filled only if an eighth of a page fits into it, so thinning out much less than a fifth of the files still frees little.

**Tests.** `internal/fs`: `WritingResumesAfterAThirdOfTheFilesAreDeleted`. `internal/tree`: `TheTreeIsAnOrderedMapWhileItIsPacked`.

**Cost.** While it packs, the sweep spoils more hints, and merges leaves that were split because they were busy. Not measured. No change of format.
