# FS7: a paused expiry deleted a file that had been moved to safety

**How it showed.** A user ran `mv scratch/run keep/run`, and listed it there. A front-end woke, and deleted `keep/run/rank0/shard`, which no rule selects. The review of 7fcd523 found it in simulation.

**Cause.** An expiry is a delete by key, which only watched its path.

**Fix.** That of [KNOWN4](known4-change-below-a-renamed-directory.md).

**Test.** `internal/lifecycle`: `APausedExpirySparesADirectoryThatHasBeenMovedToSafety`.

**Cost.** As for any DELETE.
