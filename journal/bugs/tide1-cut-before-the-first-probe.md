# TIDE1, YARD5: a brief cut went unnoticed just after a port's first connection

**How it showed.** The [outside audit](../runs/audit-of-the-fixes.md) of ff1bdf7 showed it, in its part `stale` with seed 295616.
Some 400 clients connect to a front-end that had none, and it is then cut off from them for 0.8 s. They give their requests up, and leave the connections open. 102 of those undid newer changes, which breaks P9.
Two more runs of that part had 102 and 55. In the three, the cut began 44, 45 and 59 ms after the first client's request. a2f5a74 has it too: it had none when the cut began after 73 ms, and 104 in each of two runs when it began after 32 and 36 ms.

**Cause.** A port sent its first probe at its first sweep, 50 ms after its first connection. Until one had been answered, it had no client by which to [tell a cut from silence](known2-cut-off-from-clients.md).

**Fix.** A port that has no such client probes a new one as it accepts the connection, before any request is read (`prober.meet`). That also covers a port whose other connections are local, and so cannot be probed.

The tester of that fix let a machine whose firewall drops the probes connect first. It used up the search for a second, and a held PUT undid a newer one in 4 runs of 4 (YARD5).
So until one has answered, up to four machines are now asked at once. That case then lost nothing in 4 runs.

**Test.** `internal/arrival`: `ACutJustAfterAListenersFirstClientHasConnectedIsFound`, each of whose cases fails without its fix, and `FewMachinesAreProbedAtOnceIfNoneAnswers`.

**Cost.** A connection to a port that has no others is answered with ten SYNs, even if it is only a balancer's health check. That happens at most once in 50 ms for each of four machines.

A cut that begins within a round trip of the first connection is still not found, nor one in the seconds after four machines that drop their probes have connected first. Each is a loss of under 1.3 s with no client that has answered a probe, which is [KNOWN2](known2-cut-off-from-clients.md).
