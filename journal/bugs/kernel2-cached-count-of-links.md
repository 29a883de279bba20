# KERNEL2: with `cache`, a file kept a link that the same mount had removed

**Found by** a review of [the change that keeps directories only with `ro`](week2-changes-through-a-stale-path.md). No release had it.

**Cause.** A writable mount with `cache` then saw its callers' walks, and so answered the lookup of an `unlink` with a stand-in. The kernel never learnt which file had lost a name, and `fstat` gave the old count for as long as the cache lasted.

**Fix.** Such a mount looks the name up.

**Test.** `ACachedFileLosesALinkThatIsUnlinkedHere` in `test/mount`.

**Also.** Six tests of cached names still mounted without `ro`, and so had come to test no cache. They now have it, and three new ones read through directories that were renamed, closed or made again.
