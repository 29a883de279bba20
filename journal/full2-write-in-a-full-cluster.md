# FULL2: in a nearly full cluster, a WRITE that was sent again and again got no answer

**Still open. No fix has been tried, and it has no test yet.** The audit of 69fb11f met it once. Its runs at 7fcd523 and 44526ab, with other seeds, did not.

**How it showed.** While other clients kept filling the cluster, one sent a WRITE of 256 KiB fifteen times in 104 s, and waited up to 17.7 s each time. It got neither an ack nor
`NFS3ERR_NOSPC`. Others' PUTs were acked meanwhile. Nothing was lost.

**Likely cause, not confirmed.** A writer waits up to 30 s for cleaning before it is refused, and each new copy begins that wait again. It is not known whether one of the fixes made that more likely.
