# FULL2: in a nearly full cluster, a WRITE that was sent again and again got no answer

**How it showed.** The audit of 69fb11f met it once. While other clients kept filling the cluster, one sent a WRITE of 256 KiB fifteen times in 104 s, and waited up to 17.7 s each time.
It got neither an ack nor `NFS3ERR_NOSPC`. Nothing was lost.

**Cause.** A writer with no room waits for as long as space seems to be coming back, up to 30 s. Any overwrite in the cluster made it seem so. The 30 s began again whenever the waiting writers
had given up or been refused. So a client that waits for less could miss every refusal. The code is as it was at 7fcd523. The audit's run could not be repeated, so that this was its cause is inferred from the test below.

**Fix.** Shortages of one front-end that are under a minute apart share the 30 s (`drought`, in `internal/stripe`). After that nobody waits for more than 6 s, until room has been found and no write has been refused for 30 s.

**Test.** `TestAWriterThatKeepsTryingIsToldThatTheClusterIsFull`, in `internal/stripe`.

**Cost.** Just after a cluster has been full, a write that needs more than 6 s of cleaning is refused, where it would have waited.
