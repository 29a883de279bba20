# RUN12: listing or restoring one file held its project's whole trash in memory

A lead of the review of 7fcd523. The second tester of the operator's tools measured 500 bytes an item, which would be 15 GB for a week of the planned checkpoints.

**Cause.** Every item was collected and given its path, and only then were they sifted.

**Fix.** They are sifted as they are read. The command still reads the whole trash, and keeps its directories and what lies at or below the path that it was given. So empty a very large trash one directory at a time.

**Test.** `test/projects`: `ListingOnePathOfTheTrashTakesNoMemoryForThePathsOfOthers`.

**Cost.** None.
