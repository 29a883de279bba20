# LOG20: a flood from many addresses displaced a member's handshake

**Found by** the review of 613619b0, by reading. It is fixed in part.

**Cause.** [The host with most seats loses one](sec17-flood-of-connections.md). Among over a thousand hosts with one each, that is the oldest, or a member with several.

**Fix.** A listener remembers up to 1,024 hosts that have proved the key. Each has 32 seats of its own. They are beside the strangers' seats, or local users of a few such hosts could take all of those.

**Test.** `internal/fabric/wire`: `ACrowdOfHostsDoesNotDisplaceOneThatHasProvedTheKey`.

**Cost.** Up to 32 more connections for each such host.

**What is left.** Before its first handshake, a member looks like any stranger: `ACrowdOfHostsDoesNotDisplaceAFirstHandshake`. The same entry of the review named a siege of long HTTP headers, which has not been tried.
