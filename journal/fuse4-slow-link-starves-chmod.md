# FUSE4: behind a slow link, a `chmod` of a file that another machine keeps writing did not end

**How it showed.** With 0.7 s of delay on a mount's link, `chmod` waited for all the 20 s in which another mount wrote the file. It took 1.45 s on 7fcd523. Found by the tester of the fix.

**Cause,** by reading. Since [the fix of MOUNT6](mount6-held-write.md), a change bears the date of its sending. So every copy arrives over half a second old, finds that the file has changed since, and is refused.

**Fix.** The reply to a refused copy tells how long that took to arrive. The next copy is postdated by as much, up to 10 s, and so arrives young. That is a promise to wait: if it has no answer, the mount goes on only
half a second after its date, and so does the `close` of a program that is killed. A front-end never takes a call for younger than its arrival. Neither the protocol nor the front-end changes.

A stamp for the mode alone would have mended `chmod`, but not a write of bytes that another machine keeps writing.

**Tests.** `test/mount`: `AMountBehindASlowLinkGetsItsTurn`, with a write and a `chmod`, and `TimedChmodBehindASlowLink`. `internal/mount/pool`: `APostdatedChangeIsWaitedForThatMuchLonger`.

**Cost.** Such a change takes two round trips. If its front-end then fails, it waits up to 10 s longer. If the mount's own process is killed while a postdated copy is on its way, nobody keeps the promise,
and the copy can land on a change that was made during that journey. No front-end could tell it from the copy of a mount that lives.
