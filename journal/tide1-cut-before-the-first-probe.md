# TIDE1: a brief cut goes unnoticed just after a port's first connection

**Still open,** as a case of [KNOWN2](known2-cut-off-from-clients.md). The [outside audit](audit-of-the-fixes.md) of ff1bdf7 showed it, in its part `stale` with seed 295616.

**How it shows.** Some 400 clients connect to a front-end that had none, and it is then cut off from them for 0.8 s. They give their requests up, and leave the connections open. 102 of those undid newer changes, which breaks P9.
Two more runs of that part had 102 and 55. In the three, the cut began 44, 45 and 59 ms after the first client's request. A run of a2f5a74, in which it began after 73 ms, had none.

**Cause,** which is inferred from those times. A port sends its first probe at its first sweep, 50 ms after its first connection. Until one has been answered, it has no client by which to tell a cut from silence.
The prober has not changed since a2f5a74.

**A fix to try:** probe the first client as it is accepted.

**Test.** It has none of its own. KNOWN2's marked test shows another case.
