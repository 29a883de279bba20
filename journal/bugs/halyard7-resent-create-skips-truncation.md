# HALYARD7: over Linux before 6.10, a resent CREATE left the tail of another client's file

Found by the tester of the clients, with Linux 6.1.

**How it showed.** The fix of [USER6](user6-create-skips-truncation.md) refuses a CREATE once, so that Linux looks the name up and truncates. That refusal was lost with its connection, and Linux sent the same call again.
It succeeded, and after `O_CREAT|O_TRUNC` the file held the new bytes followed by the rest of the old.

**Cause.** With no balancer, the front-end remembered only when it had refused the name. It took the retransmission for Linux's second try.

**Fix** (`nfs/existing.go`). It remembers the call's id too, and refuses that call again. A second try has a new xid. Behind a balancer it was so already.

**Test.** `internal/nfs`: `ARetransmittedCreateIsNotTakenForLinuxsSecondTry`.

**Cost.** None.
