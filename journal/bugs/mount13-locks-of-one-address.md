# MOUNT13: one client of a read-only export could stop all locking in the cluster

**How it showed.** 348,589 shared locks, taken in about a minute, filled a small cluster's metadata. Every `flock` anywhere then got ENOLCK. Found by the review of 7fcd523.

**Cause.** The only bound on a client's locks was the room in the cluster.

**Fix.** An address gets about 8 MiB of holdings. Each front-end notes how an address's holdings grow through it, and after 1 MiB counts them all. A stored count would have put one more record in every transaction.
Leases and the accounts of recent requests are not counted. They are bounded by [limits on their pace](door3-unlocks-fill-the-metadata.md), and by their expiry.

**Test.** `internal/lock`: `OneAddressCannotTakeAllTheRoomForLocks`. The case above was run again, with the reader at an address of its own: it got 66,280 locks, and others were served. Mounts at its own address are refused with it.

**Cost.** A client that piles up locks makes its front-end scan all holdings, for at most an eighth of the time. Clients behind one balancer share one limit.
