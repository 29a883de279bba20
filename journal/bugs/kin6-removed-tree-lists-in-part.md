# KIN6: a directory of a removed tree listed in part

**Found by** a tester of 613619b0.

**How it showed.** After `shoal rm -r` had returned, a program whose working directory lay in the tree got ever shorter listings.

**Cause.** A lookup asked whether its directory was in a removed tree. A listing did not.

**Fix.** `ReadDir` asks too, if the directory is marked. Shoal's own walks do not.

**Test.** `TestADirectoryOfARemovedTreeIsNotListed` in `test/projects`.

## Directories that had no mark

That left a page which began before the removal had marked its directory, and the directories that the marking did not reach in its 5 s.

The review of 25d8cf4e proposed to check a listing's ancestors after its last page, while any removal is unfinished. But to learn that takes a read after every listing, of one leaf for the whole cluster. It was not built.

**Fix.** The pass that takes a tree apart flags each directory that lacks the flag, before it deletes anything there. A listing that read the inode earlier meets the tombstones of those deletes.
So one that meets a tombstone from after its own start checks too.

**Price.** A swap for each directory that the marking did not reach. A page of a listing takes one more read if a name in it was deleted while it was being read, or in the 100 ms before.

**Tests.** `test/projects`: `NoDirectoryOfALargeRemovedTreeListsInPart`, `AListingThatIsUnderWayShowsNoPartOfARemovedTree`.

**Left.** By reading: a cluster with no room even for the flag, and a front-end that is paused in one page for so long that the tombstones have been swept.
