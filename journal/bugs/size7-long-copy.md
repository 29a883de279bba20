# SIZE7: an S3 copy that took over 115 s was carried out in full, and then always refused

**How it showed.** With no other request in the cluster, a copy of 129 s got `503 SlowDown`. The review of 7fcd523 found it in simulation.

**Cause.** A copy is dated by its header, and any request is refused before the stamps that may have overtaken it are dropped.

**Fix.** Every 20 s a copy, of an object or a part, checks that its client is still there, and that no newer request has changed its target. It may then go on for 55 s more. At first its whole date moved, which was [TARDY1](tardy1-long-copy-undoes-slow-put.md).
To date it from its end alone would let it undo a newer PUT.

**Tests.** `test/fullsize`: `ALongCopySucceeds`, `ALongCopyOfAPartSucceeds`, `ALongCopyUndoesNoNewerPut`.

**Cost.** A few reads every 20 s. The client still gets no byte until the end, so it must be willing to wait that long.
