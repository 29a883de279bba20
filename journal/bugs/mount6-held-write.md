# MOUNT6: a WRITE that the mount had given up overwrote its later, acked writes

**How it showed.** (a) The way to one front-end took 3 s. The mount sent the WRITE elsewhere and went on, and then the first copy landed. (b) A front-end was paused in a WRITE, and the balancer before it was restarted.
The mount went on at once, and the WRITE landed when the front-end woke. Found by the review of 7fcd523.

**Cause.** (a) A front-end dates a call by its arrival, and cannot see how long the network held it. (b) The mount took a port that refuses connections for a process that had ended, and skipped its wait.
Write-behind also gave each copy a new xid, so that the cluster could not know it again.

**Fix.** Each change bears the time of its sending, by the cluster's clock, and a front-end counts its age from then. The mount learns that clock from the replies to its changes and to a NULL every 5 s, and errs on the early side.
It always waits half a second after giving a front-end up. A block keeps its xid, and a WRITE's id no longer depends on how stable it is asked to be.

The dates go in the RPC verifier, which earlier builds ignore in both directions. So there is nothing to negotiate, as there would be for a new flavour of credential. `internal/nfs/rpc/dates.go` has the format and its version.

**Tests.** `test/mount`: `AWriteThatTheNetworkHeldOverwritesNothing`. `internal/nfs`: `ACallIsDatedByItsClient`, `AWriteThatIsSentAgainAsStableTakesEffectOnce`.
`internal/mount/pool`: `AChangeGoesElsewhereWithItsXIDAndOnlyAfterAWait/port_closed`. That package's front-ends ignore dates, as old ones do.

**Cost.** When a front-end is killed, the changes that it had wait 0.5 s, where they took about 0.1 s. A change is 16 bytes longer, and its reply 8. An idle mount makes one more call every 5 s. Speed was not measured.
