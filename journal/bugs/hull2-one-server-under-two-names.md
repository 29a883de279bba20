# HULL2: one server under two names passed for two

It was what was left of [TOOL6](tool6-enclosure-with-one-server.md). A tester saw it once, and real processes showed it again.

**How it showed.** `shoal readdress` was given two addresses of the same server, and took them. Status said "fully protected", although the loss of that one server would have lost the enclosure. `format` and `grow` took such a pair too.

**Cause.** Servers were counted by the spelling of their addresses. To resolve the names would not be enough, since one process can listen at many addresses.

**Fix.** Each server draws an identity when it begins to listen, and sends it as the first 6 of the 18 bytes of its handshake's nonce. `format`, `grow`, `replace` and `readdress` refuse two addresses that give the same one.
Status counts them once, and says `SERVER_MISSING`. That covers an older map, and a name that is pointed elsewhere later.

**Tests.** `cmd/shoal`: `OneServerUnderTwoNamesDoesNotPassForTwo`. `internal/admin`: the fault "a server has two names", in `assess_test.go`.

**Cost.** One request to each server that those commands are given. A nonce has 96 fresh bits, where it had 144. No end has ever read meaning into the other's, so the protocol keeps its version.

**Limit.** A server of an earlier build seems to be another at each handshake, so it is found out only once it has been upgraded.
