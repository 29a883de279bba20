# DOOR3: a reader that holds no lock could stop all locking

**How it showed.** One client of a read-only export sent about 5,500 unlocks a second, for files that it had never locked. After a little over two minutes a small cluster's metadata was so full that `flock` got ENOLCK. Found by the tester of the fix of [MOUNT13](mount13-locks-of-one-address.md), which missed it.

**Cause.** Each pair of a client and a file gets an account, which stays for two or three minutes. An address was charged only for its holdings.

**Fix.** Each front-end limits the pace at which an address fills accounts, to 32 KiB a second with a minute's worth saved up (`lock/allowance.go`). Their expiry then bounds them.
An address in debt waits, since an UNLOCK cannot be refused. Beyond 64 waiting requests it is told to try again.

Three ways round that are closed too, and have no test. An account is paid for again in each minute in which it is used. The sweep drops the old ids and tickets of an account that still counts locks.
And the report of a reboot, which leaves a stamp under any name, is charged as well.

**Tests.** `internal/lock`: `OneAddressCannotFillTheRoomForLocksWithRequests`. The case above is `go test ./test/mount -run AReadersUnlocks -lock-siege`.

**Cost.** After its first 30,000 or so, an address can lock about 500 new files a second through each front-end. Clients behind one balancer share that.
The limit is each front-end's, at about 8 MiB an address, so a cluster with very many front-ends and very little metadata could still be filled.
