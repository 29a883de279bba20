# APP16: a kill during an outage dropped a living process's mapped pages

**How it showed.** Two processes mapped one file, and one was killed during a cut. The other's `close` returned 0, and 127 of its 300 pages were saved. Found by the second tester of the clients.

**Cause.** A dying process has all the file's dirty pages written back, under whichever open file was mapped last. The mount cancelled those for which it had no room if that file's opener was dying, and counted no failure.

**Fix.** Write-behind then takes 4,096 blocks of the file, in place of 128. Beyond that, pages are dropped only if every program that has opened the file for reading and writing is being killed. Every descriptor then gets EIO.

**Test.** `TestAKilledProgramLosesNoneOfAnothersMappedPages` in `test/mount`.

**Cost.** If there is still no room, and another such program lives, the killed one ends only when a front-end can be reached.

**Still open** is that wait, which also comes if write-behind holds an earlier version of a page. `TestAKilledProgramEndsAlthoughAnotherHasDirtiedItsFile` shows it. To end it by dropping the pages was the worse bug.

The kernel holds the dying process until each page has been answered for, and then takes that page for clean. So the mount must keep it or lose it, and beyond the bound on its memory no fix is possible.
For an earlier version of a page one is: write-behind could keep both, and send them in order. But all that it does after a failure rests on its blocks never overlapping. That was not built.
