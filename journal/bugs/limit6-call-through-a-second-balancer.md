# LIMIT6: a call that was resent through a second balancer ran twice

Found by the review of 613619b0, by reading.

**Cause.** A call's id had the address of its socket, which is the balancer's.

**Fix.** It has the address in the PROXY header, once the feature `distinct-nfs-clients` is on. Until then all builds compute the same ids.
A call may be resent across that moment. So before it, and for a day after, the first changes on a relayed connection are also looked for under the other id.

**Price.** During that time, one or two more reads for each change among a relayed connection's first 4,096 calls.

**Tests.** `TestACallIsKnownByItsClientThroughAnyBalancer` and `TestARelayedCallThatIsResentAcrossAnUpgradeTakesEffectOnce` in `internal/nfs`.

**Left.** A client whose own address changes, as behind a pool of NAT addresses, or whose balancers send no header. A front-end that starts after the upgrade knows only the new ids.

**Marked test of what is left.** `TestACallThatIsResentFromAnotherAddressTakesEffectOnce` in `internal/nfs`.
