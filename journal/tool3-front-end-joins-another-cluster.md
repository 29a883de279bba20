# TOOL3: after a pause, a front-end joined another cluster, and acked writes there

**How it showed.** A seed's machine was retired, and formatted into another cluster with the same key. Front-ends that were evicted came back in that one. The review of 7fcd523 found it.

**Cause.** Each session began from the seeds, and took the first answer.

**Fix.** A front-end passes over seeds that lead to another cluster than its last session's. A new process, or a tool, waits up to 200 ms after the first answer for those of the other seeds,
and refuses to join if they disagree. It cannot know better if only the wrong seed answers in that time.

**Test.** `internal/cluster`: `NobodyJoinsAnotherClusterThroughASeedThatHasMoved`.

**Cost.** While a seed is down, a join or a status takes 200 ms longer.
