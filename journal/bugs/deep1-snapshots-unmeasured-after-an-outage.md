# DEEP1: after an outage, snapshots were not measured for a long time

**Found by** a tester of the first fixes after 613619b0, which has it too.

**How it showed.** The enclosures stalled for 20 s. A project's snapshots then grew to 25 times its held limit, and were listed as holding nothing.

**Cause.** The measurement rests for 4 or 50 times as long as its last pass took. That counted the wait for the hardware as work.

**Fix.** It goes by the shorter of its last two passes. One that fails does not count.
The same tester then stalled the enclosures twice in a row (DEEP4). So the time for which the cluster did not serve is taken off as well.

**Price.** After the work has grown suddenly, or a front-end has taken the task over, one pass comes early.

**Test.** `TestSnapshotsAreMeasuredSoonAfterAStall` in `test/projects`.

**What is left.** By reading, the walk of a bucket's lifecycle rules and the audit of segments rest by one pass's time too. They are only late for it.
