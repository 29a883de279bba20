# TALLY1: a living file could not be linked just after it had lost another name

**How it showed.** With a `cache` of a few milliseconds, 3 of about 6,000 calls of `link` got ENOENT. The same mount had just unlinked another name of the file, while others read it.

**Cause.** When an `unlink` or a rename over a name returns, the kernel takes one off its own count of the file's links. A reader's request that is answered between the commit and that moment has given it the new count already.
So it goes from 1 to 0, and `link` refuses such a file without a request. Without a cache, `link` asks about the file first, which mends the count. A tiny cache only makes the readers ask often.

**Fix** (`internal/mount/hardlinks.go`). Until the kernel has counted, a reply that says "one link" is preceded by a notice, which makes the kernel ignore it. A `stat` still returns the reply's own figures.
The mount learns that the kernel has counted from another notice, which needs the directory's lock.

To report one link too many would be wrong for a `stat` just after the `unlink` has returned. To hold the reply back would stop a caller that has taken the directory's lock meanwhile.

**Test.** `test/mount`: `AFileCanBeLinkedJustAfterItHasLostAnotherName` holds the cluster's reply while a reader asks, and so failed every time.

**Cost.** One more notice for each removal of one of several names.
