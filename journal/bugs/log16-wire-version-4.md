# LOG16: wire version 4 was still accepted, and so were forged packets

**Found by** the review of 613619b0, by reading.

**Cause.** Version 4 has no proof of addresses. So [whoever took a server's port](sec16-taking-a-servers-port.md) could relay the handshake of any old node or tool, and keep the connection.

**Fix.** `OldestVersion` is 5. Both releases, b52cb85 and 613619b0, have that.

**Tests.** `internal/fabric/wire`: `VersionsNeedOnlyOverlap`. The two tests in `test/faults/upgrade` that start from a build of version 4 now put servers of b52cb85 before its enclosures, and check what they did before.

**Cost.** A cluster from before b52cb85 must go through that release, or stop all its nodes to upgrade.

## Forged packets

Without TLS, nothing after the handshake is authenticated. A server now asks for TLS whenever its peer is on another machine, unless it has `--trusted-network`.

| Option | Verdict |
|---|---|
| Refuse to listen beyond loopback without one of two flags | Every server of an existing cluster would fail at its upgrade |
| Make `--fabric-tls` the default | All nodes must agree on that, so the upgrade would need a full stop |
| A counter and a MAC on each frame | Not built. The review of 25d8cf4e measured AES-GMAC at 0.10 CPU-seconds a GB at each end. It is a new version of the wire |
| Send a route that matches no connection | Chosen. Every dialer since version 5 takes that for a relay, and goes on with TLS. So only servers have the flag |

**Cost.** That review measured TLS: reads of shards cost the cluster 2.8 CPU-seconds a GB in place of 1.2, and samples 6.6 in place of 4.6. It was not measured again. Figures from several machines need the flag to be repeated.

**Test.** `ARequestThatIsMadeWithoutTheKeyIsNotTaken` now shows the addresses of two machines, and failed without the fix. On one machine, only root can forge packets.

**A rolling upgrade.** A tester ran 25d8cf4e with its three front-ends in network namespaces, and restarted each node in turn under a load of PUTs and GETs, while looking for the objects' bytes on the bridge.

| Servers | Front-ends | Packets with plain text, in 2.5 s |
|---|---|---|
| 25d8cf4e | 25d8cf4e | 169 |
| New | 25d8cf4e | 0 |
| New | New | 0 |
| New, with `--trusted-network` | New | 448 |
| 25d8cf4e again | New | 368 |
| 25d8cf4e | 25d8cf4e again | 424 |

All 1,213 GETs gave the last acked PUT, no request took over 0.6 s with its retries, and `fsck` was clean. `shoal upgrade` was not run, and TLS was not timed.
