# HALYARD3: a lock whose release had been refused once stayed held after its holder had ended

The tester of the clients found it.

**How it showed.** A program held an `flock` on a native mount, and ended while its export was withdrawn for 5 s. The mount worked again afterwards, but 55 s later others still got EAGAIN.

**Cause.** The last close tried the release once. The lock stayed in the mount's table, and so the mount went on renewing its lease.

**Fix.** The mount repeats the release in the background: after a second, and then at doubling pauses of up to 16 s, until it succeeds or the mount ends.

**Test.** `test/mount`: `ALockGoesAlthoughItsReleaseWasRefusedForAWhile`.

**Cost.** For as long as the cluster refuses, each such lock costs one call in 16 s, and it can stay held that long afterwards. No format or protocol changes.
