# SHEET2: a PUT gave way to a PUT of another key, and was lost

A lead that had been found by reading, and was then shown in virtual time.

**How it showed.** A PUT of `d/k` had lost two races, and so looked for a rival. `d` was renamed to `e`, `e/k` was put, and the directory got its name back. The first PUT was acked, and `d/k` never held its bytes.

**Cause.** A PUT may be acked without writing if another has replaced its key meanwhile. It compared only the entry, which is the same under any name of its directory.

**Fix** (`rivalry.giveWay`, in `fs/object.go`). It also compares the sum of the times at which the directories on its way were named, and looks afresh if that has changed.
The latest of those times would not do: a directory that a faster clock has named could hide the rename of another.

**Test.** `internal/fs`: `APutGivesWayToNoPutOfAnotherKey`, which fails without the fix.

**Cost.** None. No format changes.
