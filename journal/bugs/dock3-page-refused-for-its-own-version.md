# DOCK3: a mapped page was dropped for its own earlier version

**How it showed.** A program stored into a page and called `msync`, again and again, and killed helpers that ran too long. When a front-end froze for 2 s it got EIO, although nobody else touched the file.
Found by the tester of [the fix for APP3](app3-mapped-pages-of-a-killed-program.md), which had caused it.

**Cause.** The page bore the date of a helper's kill, which was just before the mount had stored its last version. That counted as a newer change.

**Fix.** A held page is dated no earlier than the last page that was stored without an outage. A file whose ctime is still that page's counts as unchanged.

**Test.** `internal/mount/writebehind`: `AHeldPageIsNotDatedBeforeItsOwnEarlierVersion`.

**Cost.** None. A file with several pages on their way at once was not tried: one that is stored during the outage may still count as a change against the others.
