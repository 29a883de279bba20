# BEAT5: in a sticky directory, a PUT over another user's key was acked while its owner kept replacing it

Found by a tester of S3, with no fault.

**How it showed.** Up to half of such PUTs got a 200 in place of a 403. Their bytes were never stored.

**Cause.** A PUT that sees a rival replace its key is acked as if it had come just before. That was decided before the sticky bit was applied.

**Fix.** Under the sticky bit a PUT gives way only to an object of its own user (`mayTradePlaces` in `fs/object.go`). Otherwise one of the two could not have replaced the other.

**Test.** `internal/fs`: `APutThatTheStickyBitForbidsGivesWayToNobody`.

**Cost.** Root, or the directory's owner, must win the race against another user's crowd there, as a conditional PUT must. A PUT over a key there also watches its inode. Not measured.
