# LIMIT11: with three drives at fault, a page can go back

It is open, and was listed by the review of the limits at 613619b0.

Two copies of a page rot alike, and the third is older. The front-end serves the third, and logs an error. If that drive is an old disk, acked changes are lost.

**Why it is not refused.** [Two histories lead to the same bytes](../design/old-disks-and-zeros.md#two-copies-that-rot-alike). In one the newer version was never acked, only two drives are at fault, and promise 1 requires an answer.
Where the headers prove that the third lacks an acked update, the page is refused already. A reissue's header proves nothing, since any number of menders may have died before they reached the third.

**What would end it.** Each header could carry the counter of the last version that its writer knew to be complete. That changes the format of every page, and still leaves the last update in doubt.
