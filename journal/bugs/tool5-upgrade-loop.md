# TOOL5: the documented upgrade loop passed an enclosure that did not start, and took out the next

**How it showed.** After 33 s `until shoal status` ended, with the enclosure still dead. The next one failed too, and the cluster stopped. The review of 7fcd523 found it.

**Cause.** Once all that it held has been rebuilt, a dead enclosure is only a notice.

**Fix.** `shoal status --all-up` also fails while an enclosure or a drive is down, and the loop uses it.

**Test.** `internal/admin`: `HardwareThatIsNoLongerMissedIsStillNotUp`.

**Cost.** Dead hardware must be mended or drained before that loop can run.
