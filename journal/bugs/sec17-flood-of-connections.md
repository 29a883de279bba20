# SEC17: one host's flood of connections could keep others from a server

**How it showed.** Reading `wire.Serve` for what a stranger can take from the fabric's ports. It was not tried on real processes.

**What was bounded already.** At most 1,024 connections have yet to prove the key, each for 5 s. Until then only fields of a fixed size are read, and a server does not call its enclosure. The log of refusals is throttled.

**Cause.** Each new connection closed the one that had come 1,024 before it. So a host that connected 1,024 times during another's handshake shut that one out. A front-end gives up its whole path when one connection fails.

**Fix.** A connection is displaced only when all the seats are taken, and is then the oldest of the host that has most. On the enclosure's unix socket, users take the place of hosts.

**Test.** `internal/fabric/wire`: `AFloodOfStrangersIsBoundedAndDisplacesNoOtherHost`, which also checks the bounds on number and time.

**Cost, and limits.** A connection costs a pass over the seats; not measured. A flood still costs CPU, and one from over a thousand addresses can still displace a member.
