# TOOL3: after a pause, a front-end joined another cluster, and acked writes there

**How it showed.** A seed's machine was retired, and formatted into another cluster with the same key. Front-ends that were evicted came back in that one. The review of 7fcd523 found it.

**Cause.** Each session began from the seeds, and took the first answer.

**Fix.** A front-end passes over seeds that lead to another cluster than its last session's. A new process, or a tool, refuses to join if its seeds disagree.

At first it gave the other seeds 200 ms to say so, and still joined the wrong cluster if its own were slow or down. But a signpost lists its cluster's servers, with the addresses under which retired ones joined.
So a seed that shows no signpost now agrees only if the cluster that was found knows its address. Any other is waited for, and the join is refused if it fails.
[KEEL2](keel2-right-seeds-refused.md) has what was wrong with that at first. The wrong cluster can now be joined only if every seed leads to it, is listed by it, or is blank. Nothing that the process was given then points elsewhere.

**Tests.** `internal/cluster`: `NobodyJoinsAnotherClusterThroughASeedThatHasMoved`, and `ANewProcessJoinsNoOtherClusterWhileItsOwnSeedsAreSlow` and `...AreDown`.

**Cost.** While a seed is down, a join or a status takes 200 ms longer. If that seed is misspelt, or is another name for a server, no new process can join until it is corrected or comes back.
The error names it, and a front-end warns of such seeds while they still work.
