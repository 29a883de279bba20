# WIRE5: a front-end that stopped in order believed a proxy's hang-up, and kept no answers

Found by the tester of NFS, in what [the fix of LIMIT3](limit3-resend-after-a-long-cut.md) left. A REMOVE went through a plain TCP proxy, its front-end got SIGTERM, and the proxy lost its client with the reply undelivered.
Linux sent the call again 150 s later, and removed a newer file. It did not show directly, or through the shipped HAProxy.

**Cause.** A hang-up that followed the front-end's own was taken to show that the client had had every reply.

**Fix.** A front-end that is stopping keeps its last answers whatever its peer does.

**Price.** Each orderly stop stores up to 1,024 small records for each connection of Linux. **Test.** `TestAFrontendThatStopsInOrderKeepsItsLastAnswers` in `internal/nfs`.

**Left.** The hang-up is still believed when a client is made to reconnect for a refused call. That happens so often on a contended mount that a day's records could fill the metadata.
