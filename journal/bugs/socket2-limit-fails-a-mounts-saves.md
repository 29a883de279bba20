# SOCKET2: a low limit of bandwidth could make a native mount's saves fail with EIO

**Found by** the tester of the clients, with no fault, in 2 runs of 2.

**How it showed.** One mount with `write-behind` saved 8 files of 10 MiB in a project with `--bandwidth 256KiB`. After 200 to 400 s, some `write` or `close` got EIO. At 512 KiB/s none did.

**Cause.** The front-end stops reading the connection of the waiting WRITEs, and closed it after a minute of doubt. That put every block in doubt, and each queued again.
110 s after its first copy the mount gave it up, as in [MOUNT5](mount5-unlink-made-twice.md). In one run the hang-up came after 67 s, and the EIO after 182.

**Fix.** That hang-up is for clients whose calls would soon be refused for the connection's age. A native mount dates its own calls, so it now keeps its connection.
A change that is refused on a connection in doubt still has that closed.

**A wrong guess.** This fix was first put aside, since the slow test passed as often without it. EIO needs a block to be unlucky after the hang-up. The hang-up itself is what to count.

| At 128 KiB/s, for about nine minutes | Before | After |
|---|---|---|
| 16 files of 4 MiB: runs with EIO | 1 of 3 | 0 of 2 |
| ...hang-ups, in the run whose log was read | 1, and then the EIO | 0 |
| 6 files of 11 MiB: hang-ups in one run | 5 | 0 |

**Tests.** `AClientThatDatesItsCallsKeepsAConnectionThatStaysInDoubt` in `internal/nfs/rpc` fails every time without the fix. `BenchmarkSavesUnderALowLimit` in `test/mount` has the slow workload, and fails if a save does. It passed at both limits, in 387 and 514 s.

**What is left** is MOUNT5: a connection that breaks for another reason, while its calls have over 110 s still to wait. To pace the mount before it sends would end that, and was not built.
