# RACE2: the fault tests passed while front-ends panicked

**How it showed.** With panics planted in PUT, in rename and at SIGTERM, `TestFrontendsKilled` passed. The review of 7fcd523 found it.

**Cause.** Both protocols' servers recover from a panic and close the connection, which a fault test allows. Nothing read the logs.
A node that would not stop was killed in silence after 15 s, and any death by SIGKILL was excused, the kernel's for want of memory too.

**Fix.** `localtest.Start`, through which the fault tests start their clusters, fails the test for a panic in any node's log, for a node
that had to be killed, and for any death that the test did not ask for. The second of these needed [OPS10](ops10-sigterm-in-an-outage.md) mended.

**Test.** `TestNodesThatPanicHangOrVanishFailTheirTest` in `internal/local/localtest`. With the planted panics, `TestFrontendsKilled` now fails.

**Cost.** None to the system.
