# STEADY2: simulated changes were quicker than the clocks' harmless doubt

Found by repeating the real-time tests on a busy machine. `TestProcessesOfLibnfsAreNotTakenForEachOther` got JUKEBOX in about 1 run of 100, for a write that followed an acked write through the other front-end.

**Cause.** The commit wait leaves out 200 µs of each clock's doubt, since a change takes longer than that. Over the simulated fabric of `internal/nfs` and `internal/s3`, whose Ops take no time, a change takes about 50 µs.
So the next request could be dated 8 to 12 µs before the stamp of the one that it followed. Any test there that changes one thing through two front-ends was exposed.

**Fix.** Sessions on that fabric wait out all of their doubt (`Options.InstantOps`). No test was changed, and real clusters are not affected. The test then passed 3,000 runs of 3,000.

**Left.** A real cluster that could finish a change in under 400 µs, with clocks in doubt by about as much, could refuse a request in the same way. Its client would send it again. That has not been seen.
