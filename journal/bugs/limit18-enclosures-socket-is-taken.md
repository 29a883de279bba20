# LIMIT18: a local user can keep an enclosure from starting

**Found by** the review of 613619b0. It has been reproduced.

**Cause.** The default socket is abstract, so anybody can take its name while the enclosure is down.

**A fix to try.** A `RuntimeDirectory` in the units. An enclosure and both its servers must then change at once, which a rolling upgrade does not do, and it needs a trial under systemd. The same user could still take the port of `--admin`, or a server's.

**It is open.** No fix has been built. `scripts/open-bugs.sh LIMIT18` runs its marked test.
