# TALLY3: a project's usage stayed wrong after a slow round of counts

**How it showed.** `TestRatesOfJobs`, with one front-end and 120,000 files, ended in `fsck`'s verdict "damaged". Six tallies counted up to four files each that lifecycle had deleted.
No file was harmed, but `du` and the quota were wrong until the range next changed, or `fsck --repair` ran.

**Cause.** A round notes each dirty range's last change, and then goes zone by zone. A range may be spared its count by a receipt from after that change.
If it changed again while it waited, and its turn came over a second later, the old receipt was accepted, and the range looked quiet. So it was taken for clean.
That needs a round of over a second, as on a front-end that a job or a checkpoint keeps busy.

**Fix.** A range that has changed since the round took it stays dirty.

**Test.** `internal/project`: `AChangeDuringASlowRoundOfCountsIsCounted`. The cause was found by reading, and that test has its order of events. The long run was not repeated.

**Cost.** One more count of such a range.
