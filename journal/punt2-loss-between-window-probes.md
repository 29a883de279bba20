# PUNT2: the loss of a request goes unnoticed while its client has stopped reading

Found by a tester of the fix for [YAWL1](yawl1-sieve-drops-a-window-update.md). The build before that fix has it too. It is open.

**How it showed.** S3 clients had left the reply to a GET unread for 28 s, and sent a PUT behind it. Their packets, or only the large ones, were lost for 7 s.
They left their connections open. All 16 PUTs then overwrote newer objects. After a pause of 1 s, none of 16 did.
NFS WRITEs behind an unread reply of 150 KB did the same, in 4 of 4 cases where no packet of theirs arrived.

**Cause.** While a client's window is closed, the kernel sends no keep-alives. It probes the window instead, at intervals that double up to two minutes. A loss between two of them makes the client miss nothing.

**Why it is open.** Two ways were thought through, and neither was built.

- Put every client in doubt that is silent behind a closed window. With no fault, the request that follows a paused download would then be dated from before it, and could be refused.
- Doubt only the bytes that arrive while the window is closed. That misses a client which reads on just before its request is sent again.

**Test.** `internal/arrival`: `ARequestThatIsLostBetweenProbesOfAClosedWindowStaysOld`, which is marked.
