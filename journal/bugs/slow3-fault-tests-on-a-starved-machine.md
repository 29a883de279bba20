# SLOW3: two things that the fault tests asserted, and Shoal does not promise

CI failed in `TestRetransmissionsHappenOnce` on a virtual machine whose host took half its CPU time. The output was lost.
Whoever looked into it imitated the theft, with a real-time thread on each core that spins for 5 to 600 ms at a time, and saw the test fail in two ways.

**A retransmission came after more than two minutes.** The test set up twelve scenes one after another, with 350 changes in all, before it sent any call again. That took 209 s,
and a call is remembered for two minutes. Now the scenes go side by side, with the same calls and checks, and take a fifth as long.
A call that still cannot be sent again within 100 s is not sent, and the test says that it was skipped.
On a quick machine the calls now come again within seconds, so `internal/fs` checks the length of the memory in virtual time: `AnIdIsRememberedForNearlyTwoMinutes`.

**A connection was closed although the test had hit no front-end.** The machine had. A front-end that does not run for half a second, or that leaves a full socket
unread for that long while an enclosure is away, [cannot date the calls](known7-behind-a-closed-window.md) on an NFS connection. It closes that once this does harm, and a real client connects again.
Tests that freeze a front-end allow for that. Now the others do too, but narrowly. The front-end counts these closes in `shoal_nfs_reconnects_total`, and each excuses one broken NFS connection,
provided that the machine has stopped that front-end, or that a client has timed out. Any other broken connection still fails the test.
