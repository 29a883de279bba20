# LOG16: wire version 4 was still accepted, and forged packets are

**Found by** the review of 613619b0, by reading. It is fixed in part.

**Cause.** Version 4 has no proof of addresses. So [whoever took a server's port](sec16-taking-a-servers-port.md) could relay the handshake of any old node or tool, and keep the connection.

**Fix.** `OldestVersion` is 5. Both releases, b52cb85 and 613619b0, have that.

**Tests.** `internal/fabric/wire`: `VersionsNeedOnlyOverlap`. The two tests in `test/faults/upgrade` that start from a build of version 4 now put servers of b52cb85 before its enclosures, and check what they did before.

**Cost.** A cluster from before b52cb85 must go through that release, or stop all its nodes to upgrade.

## What is left

Without `--fabric-tls`, nothing after the handshake is authenticated. `ARequestThatIsMadeWithoutTheKeyIsNotTaken` shows it. Nothing was built for that: it takes TLS by default, or a new form of frame.
