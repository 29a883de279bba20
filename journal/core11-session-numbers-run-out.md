# CORE11: session numbers run out

**Still open, but no longer silent.** The review of 7fcd523 found it by reading.

**How it shows.** After 16,777,215 sessions, every join fails with "no room for another session". Only a loop of restarts can get there: by arithmetic, 58 hours of 80 front-ends that each restart once a second.

**Cause.** The births of pages and the numbers of inodes have 24 bits for their maker's session, and must never recur. More bits would be a new format of both.

**What has changed.** Status says `SESSIONS_LOW` once an eighth are gone. That is a warning, and no fix. None has been tried.

**Tests.** `internal/cluster`: `AFrontendCanJoinAfterAnyNumberOfSessions`, which is marked as expected to fail. `internal/admin`: `Verdicts`.
