# TOOL6: an enclosure could be left with one server, while status said "fully protected"

**How it showed.** `readdress` was given only the server that had moved. Losing one server of each of two enclosures then stopped the cluster. The review of 7fcd523 found it.

**Cause.** Nothing counted the servers.

**Fix.** `format`, `grow`, `replace` and `readdress` want two different servers. If an earlier build has left an enclosure with one, status is degraded, and says `SERVER_MISSING`.

**Tests.** `internal/cluster`: `AnEnclosureIsNotLeftWithOneServer`. `internal/admin`: the fault "an enclosure has one server", in `assess_test.go`.

**Cost.** A cluster can no longer be made with one server for each enclosure.
