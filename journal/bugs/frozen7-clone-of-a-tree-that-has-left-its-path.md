# FROZEN7: `shoal clone` copied a tree that had left its path

**Found by** a tester of 613619b0.

**How it showed.** A job did `mv latest old; mv new latest; rm -r old` as `shoal clone latest` began. About 3 clones in 100 lacked files, and the command exited with 0.

**Cause.** The path was looked up before the cut, and that inode was copied as of the cut.

**Fix.** `ClonePath` reads the path's entries before the lookup and after the cut, and starts again unless they are the same. An entry's time rises with every change, so a move away and back shows.
A lookup as of the cut would not do, since a project's snapshot holds nothing above its top.

**Price.** A path that is replaced during each of 16 cuts cannot be cloned, and the command says so. Clone it from a snapshot.

**Test.** `TestATreeThatHasLeftItsPathIsNotClonedInPart` in `test/projects`.
