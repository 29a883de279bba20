# FS12, FENCE3: an acked name could appear in a directory whose times stood still

**How it showed.** The last create of a storm was paused. A client listed the directory meanwhile, and kept that listing, since the times did not move when the name appeared. The review of 7fcd523 found it in simulation.

**Cause.** A change to a busy directory leaves it to `closeDir` to move the times again. That gave up if its request was too old, and a resent call did not come to it at all.

**Fix.** Both now move the ctime, and keep the mtime, which a newer request may have set. That covers a resent create, link, remove, rename and removal of a tree.

**Tests.** `internal/fs`: `AResentChangeMovesItsDirectorysTimes`, `ASlowCreateMovesTheTimesOfARenamedDirectory`, `ACreateThatOutlivesAStopMovesItsDirectorysTimes`.

**Cost.** A resent call reads its directory, and changes it if it has ever been busy.

**Not shown.** The retry of an S3 DELETE finds no key, and moves nothing. A first copy that was paused at any write, and killed at any of 39 moments after waking, left no stale times for it to miss.
