# KERN4: with `dir-cache`, a symbolic link in a renamed directory still led changes to its old target. It was a gap in the fix of WEEK2

**Found by** a tester of the fixes, by reading.

**Cause.** A change checks the directories above its own. After a link, those are the target's, and the renamed one is not among them.

**Fix.** Each reading of a link checks the link's own path. So a mount that has a cache, and is not read-only, no longer lets the kernel keep their targets.

**Price.** Two requests for each link that such a mount follows.

**Test.** `NothingIsChangedThroughALinkInARenamedCachedDirectory`.
