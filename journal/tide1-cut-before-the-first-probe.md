# TIDE1: a brief cut goes unnoticed just after a port's first connection

**Still open,** as a case of [KNOWN2](known2-cut-off-from-clients.md). The [outside audit](audit-of-the-fixes.md) of ff1bdf7 showed it, in its part `stale` with seed 295616.

**How it shows.** Some 400 clients connect to a front-end that had none, and it is then cut off from them for 0.8 s. They give their requests up, and leave the connections open. 102 of those undid newer changes, which breaks P9.
Two more runs of that part had 102 and 55. In the three, the cut began 44, 45 and 59 ms after the first client's request. a2f5a74 has it too: it had none when the cut began after 73 ms, and 104 in each of two runs when it began after 32 and 36 ms.

**Cause.** A port sends its first probe at its first sweep, 50 ms after its first connection. Until one has been answered, it has no client by which to tell a cut from silence.

**A fix that was tried, and is not yet in.** `sweeper.add` calls `prober.sweep` for its first connection before it starts `run`. Two runs with that had no breach, with cuts after 31 and 34 ms. It has had no other test.

**Test.** It has none of its own. KNOWN2's marked test shows another case.
