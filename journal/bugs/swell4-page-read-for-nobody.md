# SWELL4: in an outage, a killed writer waited for a page that was being read for nobody

**How it showed.** With the front-ends paused, one program touched a mapped page, and another called `pwrite`. Both were killed, and the writer did not end until the front-ends returned. Found by the tester of the mount's last fixes. It is older than those.

**Cause.** The kernel reads pages in the background, and their caller may end first. The mount gave a request up only while it could see its caller dying. So the page stayed locked, and the write waited for it where no signal reaches.

**Fix.** A READ of pages that has taken half a second is given up if its thread has gone. The kernel reads the page again for whoever still wants it.

**Test.** `test/mount`: `AKilledWriterEndsAlthoughAPageIsBeingReadForAnother`.

**Cost.** When the cluster is that slow, pages that a short-lived thread had read ahead are fetched twice.

**Proof for the rest.** If the program for which the page is being read lives, a killed writer still waits for it. It waits for the page's lock, and has sent the mount nothing.
So that run looks like one with no writer at all, in which the READ must wait out the outage. Only an answer unlocks the page, and an error that is given again is SIGBUS for the living reader.
`AKilledWriterEndsAlthoughAPageIsBeingReadForALivingProgram` is expected to fail.
