# KNOWN11: a full cluster did not finish rebuilding, even onto new drives

**How it showed.** In simulation, a full cluster with 30 front-ends lost two drives, and was given two blank ones. Four minutes later some strips were still not rebuilt. The review of 7fcd523 confirmed it.

**Cause.** There were two. A session looked for a zone only in its own share, and in those that reported room for whole segments. The zones of a new drive in a full cluster make no segment, so they were never found.
And of two equal drives with neighbouring numbers, the first won nearly every tie. It filled up, and a segment that needed a zone on each stayed without. With only the first cause removed, about one run in ten still failed.

**Fix.** A rebuild that finds no zone looks in every share. After a vain search, its session rests four times as long as that took. Ties are now fair.
No strip is moved to make way for another, so new drives that are only just large enough could still be shared out badly. That has not been seen.

**Test.** `internal/stripe`: `AFullClusterIsRebuiltOntoNewDrives`.

**Cost.** While strips have nowhere to go, a session can spend a fifth of the time of each of its three rebuilds reading arenas. Not measured.
