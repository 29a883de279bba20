# APP16: a kill during an outage dropped a living process's mapped pages

**How it showed.** Two processes mapped one file, and one was killed during a cut. The other's `close` returned 0, and 127 of its 300 pages were saved. Found by the second tester of the clients.

**Cause.** A dying process has all the file's dirty pages written back, under whichever open file was mapped last. The mount cancelled those for which it had no room if that file's opener was dying, and counted no failure.

**Fix.** Write-behind then takes 4,096 blocks of the file, in place of 128. Beyond that, pages are dropped only if every program that has opened the file for reading and writing is being killed. Every descriptor then gets EIO.

**Test.** `TestAKilledProgramLosesNoneOfAnothersMappedPages` in `test/mount`.

**Cost.** If there is still no room, and another such program lives, the killed one ends only when a front-end can be reached.

**Second fix.** That wait also came if write-behind held an earlier version of a page. It now keeps both, and sends them in order. That alone did not end it: the first victim's last close was flushing the file, and a flush kept out all writes.
A flush now waits only for the blocks that were there when it began. The test is `TestAKilledProgramEndsAlthoughAnotherHasDirtiedItsFile`.

**Proof for the rest.** Two programs map a file, more of it is dirty than the mount has memory for, and one is killed in an outage. In one run the killed one has made the stores, and they should be dropped so that it ends.
In the other the living one has, and they must be kept. A write-back names no process, so the requests are the same. The kernel holds the dying process until each is answered, and then takes the page for clean.
`TestAKilledProgramEndsAlthoughAnotherHasDirtiedMoreThanFits` is expected to fail.
