# TOOL9: a server that led to a copy of its enclosure split the map, and acked writes were lost

**How it showed.** An enclosure was cloned, and one of its servers was readdressed to the clone. Within 35 s some dozens of acked keys were gone. The review of 7fcd523 found it.

**Cause.** `readdress` did not compare the servers, and a link used whichever it liked. Ops on witnesses name no incarnation, so two machines voted in one seat.

**Fix.** `readdress` compares the new servers with each other, and with the old ones that still answer. A name or a `--socket` can lead astray too, so a link compares its paths
whenever one comes up, and keeps only one if they differ (`fabric/tcp/strays.go`). Between an enclosure and its copy, it keeps the one that has served the later epoch.

**What is left.** A link can compare only servers that answer it within 200 ms. If the right enclosure is down while a server leads to a copy, the copy is used, as an old disk would be.

**Tests.** `internal/cluster`: `AServerIsNotMovedToACopyOfItsEnclosure`. `internal/fabric/tcp`: `ALinkKeepsToOneEnclosure`.

**Cost.** Three probes for each new link, and for each path that comes back. With a server down, `shoal status` takes up to half a second longer. No change of protocol.
