# EXPORT3: a waiter that was killed kept its NLM lock for good

Found by the review of 613619b0, with no fault: a job whose processes took turns with an `fcntl` lock got SIGTERM, and left the file locked.

**Cause.** Linux sends CANCEL and UNLOCK for a killed waiter without waiting, and the UNLOCK came first for 6 waiters of 13. It left the waiter's ticket, with which the held LOCK or a callback then claimed the lock.
The CANCEL was denied, but nobody was left to hear that.

**Fix.** An UNLOCK withdraws its owner's tickets for that range, in both modes, in the same commit.

**Price.** If another thread of that process waits for the very same range, it gets the lock only when it next asks, within 30 s. **Test.** `TestAKilledWaiterGetsNoLockBetweenItsUnlockAndItsCancel` in `internal/nfs`.
