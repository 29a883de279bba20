# FLASH6: a copied drive is not adopted while the oldest front-end is of b52cb85

**Found by** the review of 613619b0. It has been reproduced.

**Cause.** Only the oldest session adopts a copy, and b52cb85 knows nothing of copies.

**A fix to try.** Let the first session that knows of copies adopt them. It is not known whether that is safe beside one that does not.

**It has gone** with [the floor](../design/format-floor.md): no front-end of b52cb85 can join a cluster that this build serves.
