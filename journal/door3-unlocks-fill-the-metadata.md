# DOOR3: a reader that holds no lock can still stop all locking

**How it showed.** One client of a read-only export sent about 5,500 unlocks a second, for files that it had never locked. After a little over two minutes a small cluster's metadata was so full that `flock` got ENOLCK. Found by the tester of the fix of [MOUNT13](mount13-locks-of-one-address.md), which missed it.

**Cause.** Each pair of a client and a file gets an account, which stays for two or three minutes. An address is charged only for its holdings.

**Still open.** An account does not name its address, so the census cannot count it. A limit on the pace of new accounts would need a level that honest crowds behind one balancer never reach.

**Test.** `test/mount`: `AReadersUnlocksLeaveRoomForEverybodysLocks`, marked as expected to fail.
