# PUNT2: the loss of a request went unnoticed while its client has stopped reading

Found by a tester of the fix for [YAWL1](yawl1-sieve-drops-a-window-update.md). The build before that fix had it too.

**How it showed.** S3 clients had left the reply to a GET unread for 28 s, and sent a PUT behind it. Their packets, or only the large ones, were lost for 7 s.
They left their connections open. All 16 PUTs then overwrote newer objects. After a pause of 1 s, none of 16 did.
NFS WRITEs behind an unread reply of 150 KB did the same, in 4 of 4 cases where no packet of theirs arrived.

**Cause.** While a client's window is closed, the kernel sends no keep-alives. It probes the window instead, at intervals that double up to two minutes. A loss between two of them makes the client miss nothing.

**Fix.** A client that is silent for 1.25 s behind a closed window is put in doubt, as if it had missed a probe. None of the 32 PUTs, and none of the 18 WRITEs, then undid anything.
To doubt only the bytes that arrive while the window is closed would miss a client which reads on just before its request is sent again.

**Test.** `internal/arrival`: `ARequestThatIsLostBetweenProbesOfAClosedWindowStaysOld`.

**Cost.** With no fault, the request that follows a paused download is dated from before the pause, and its connection is later closed, like any that has been in doubt.
After pauses of 3, 10 and 40 s, a PUT of a key that another client had changed meanwhile got one 503, and passed when it was sent again. GETs, and PUTs of other keys, passed at once.
The tester of the fix saw the same for a change made 1.5 s after the download had ended. Over NFS, such a WRITE is refused again and again, until its connection is closed about 15 s after the pause began: 114 times in 12 s, after a pause of 3 s.
After a slow download of 125 s, 6 of 12 PUTs got one 503 with no rival at all, against 2 of 11 without the fix.

**What it left.** Through the shipped balancer, 26 of 96 PUTs were still undone, against 40 without the fix. None has been since [OAR1](oar1-balancer-holds-a-pipelined-request.md) was fixed.
