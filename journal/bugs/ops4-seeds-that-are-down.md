# OPS4: with the documented seeds, losing one server of each enclosure kept front-ends out

**How it showed.** The servers on port 9100 died. A front-end that was then evicted could not join again, and nor could any tool. The review of 7fcd523 found it.

**Cause.** Every example named only those servers, and each session began from the seeds alone.

**Fix.** The examples, the unit and the Kubernetes file name both servers. If no seed leads to its cluster, a front-end goes by the servers in its last map.

**Test.** `internal/cluster`: `AProcessFindsItsClusterAgainWithoutItsSeeds`.

**Cost.** None.
