# FUSE4: behind a slow link, a `chmod` of a file that another machine keeps writing does not end

**How it showed.** With 0.7 s of delay on a mount's link, `chmod` waited for all the 20 s in which another mount wrote the file. It took 1.45 s on 7fcd523. Found by the tester of the fix.

**Cause,** by reading. Since [the fix of MOUNT6](mount6-held-write.md), a change bears the date of its sending. So every copy arrives over half a second old, finds that the file has changed since, and is refused.

**A fix that was undone.** The copy after a refusal was postdated by the time that the last had taken to arrive, up to 10 s, and so arrived young. The mount promised to wait that much longer before it gave the copy up.
But a mount that is killed keeps no promise. Its copy then landed on what another machine had written and synced a second after the kill. That was first found by reading, and then shown on real mounts.
Lost data is worse than a wait, so no copy is postdated any more.

**Why no date can do.** The last thing that a mount sends takes the link's delay to arrive, and the mount may die just after sending it. Neither a reset nor a further round trip tells the front-end so any sooner.
So a change that was made during that journey must refuse the copy, and one that is made during every journey refuses them all.

**What was not tried.** The other writers could be held back for a whole journey, which is a lock that a slow client holds. A stamp for the mode alone would mend `chmod`, but needs a new format, and does nothing for the rest.

**What is open.** With a round trip of over about 350 ms, a change is refused for as long as others keep changing what it would replace. A move into `.trash` must be young to claim its tree, and so is refused even with no other client.
Other work is not held up. Behind 0.7 s of delay, these took as long as with postdating: a stream of 40 MiB, an append to a busy log, a write beside busy bytes, and a create, rename and unlink in a busy directory.

**The wait has become an error.** After 30 s and at least 20 refusals, the call fails with ETIMEDOUT (`internal/mount/pool/late.go`). The count keeps a copy that has waited out an outage from ending it.
Locks go on trying, and so does a change with a copy that had no answer, until [it is too late for that](mount5-unlink-made-twice.md). A near mount that lost every race for 30 s would get the error too.

**Tests.** `test/mount`: `TheSecondCopyOfAKilledMountsWriteOverwritesNothingNewer` fails with postdating. `AWriteBehindASlowLinkEnds` and `AChmodBehindASlowLinkEnds` fail without the error.
`AMoveIntoTheTrashBehindASlowLinkIsMade` passed with postdating, and is expected to fail.
