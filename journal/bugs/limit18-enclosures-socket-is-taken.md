# LIMIT18: a local user can keep an enclosure from starting

**Found by** the review of 613619b0. It has been reproduced.

**Cause.** The default socket is abstract, so anybody can take its name while the enclosure is down.

**Not chosen.** A socket in a private directory, such as a `RuntimeDirectory` of the units. An enclosure and both its servers must then change at once, which a rolling upgrade does not do. And an enclosure that is started by hand has no such directory.

**Fix.** If another user has the name, the enclosure listens on a stand-in: the name with a random suffix (`fabric/socket/abstract.go`). A server that finds no listener of its own user or root on the name looks for a stand-in in `/proc`.
It passes over those of other users without a handshake, so decoys cannot stall it. A second enclosure of the same user is still refused. Nothing changes while the name is free.

**What it does not cover.** Servers that run as another user than an enclosure which is not root's need `--socket` with a path. And a local user can take any free port above 1023, as from any other service.

**Test.** `TestAnEnclosureIsReachedThoughAnotherUserHasTakenItsSocket` in `cmd/shoal`. The marked test's squatter was the enclosure's own user, which must still be refused.
