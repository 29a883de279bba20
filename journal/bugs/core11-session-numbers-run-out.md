# CORE11: session numbers run out

**Still open, but no longer silent.** The review of 7fcd523 found it by reading.

**How it shows.** After 16,777,215 sessions, every join fails with "no room for another session". Only a loop of restarts can get there: by arithmetic, 58 hours of 80 front-ends that each restart once a second.

**Cause.** The births of pages and the numbers of inodes have 24 bits for their maker's session, and must never recur. More bits would be a new format of both.

**What has changed.** Status says `SESSIONS_LOW` once an eighth are gone. That is a warning, and no fix.

**Why it is not fixed.** Three ways were worked through by reading, and none was built. Each risks acked data, to cure a hang that takes days of restarts and gives warning.

- *Let the counter go on beyond 24 bits.* The top bits would fall off inode numbers and births, so session 2²⁴ + 5 would make the numbers that session 5 made, some of which still name files.
  Worse, the maker is read back from those bits. `Map.Evicted(5)` is true, so the sweep would free the new session's unnamed inodes (`fs/upkeep_sweep.go`), and the tree the pages of its splits in progress (`tree/merge.go`).
- *Use old numbers again.* `Evicted` is for ever, and fencing rests on that: it is why anybody may abort a session's intents and seal its segments. A front-end with an older map would do that to the number's new owner.
  The new owner would also need the highest serial that the old one used, for inodes, births and segments. Nothing records that, and no scan can find it, since clients keep the handles of files that are gone.
- *Give the session more bits.* That is the real fix. An inode's number is in keys, entries and clients' handles, a birth is in every pointer of the tree, and a series is in every segment's number.
  It needs a second form of all three behind a feature, with the old forms readable for good.

To slow joins down would only put the end off, and would delay a cluster's return from a power cut.

**Tests.** `internal/cluster`: `AFrontendCanJoinAfterAnyNumberOfSessions`, which is marked as expected to fail. `internal/admin`: `Verdicts`.
