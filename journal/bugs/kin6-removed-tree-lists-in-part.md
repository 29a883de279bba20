# KIN6: a directory of a removed tree listed in part

**Found by** a tester of 613619b0.

**How it showed.** After `shoal rm -r` had returned, a program whose working directory lay in the tree got ever shorter listings.

**Cause.** A lookup asked whether its directory was in a removed tree. A listing did not.

**Fix.** `ReadDir` asks too, if the directory is marked. Shoal's own walks do not.

**Test.** `TestADirectoryOfARemovedTreeIsNotListed` in `test/projects`.

**What is left.** A page that began before the removal had marked its directory is not checked. Nor are the directories that the marking did not reach in its 5 s.

**Marked test of what is left.** `TestNoDirectoryOfALargeRemovedTreeListsInPart` in `test/projects`. Its tree takes over 5 s to mark.
