# KNOWN10: a held DELETE removed a directory that had been touched since the DELETE was acked

**How it showed.** One copy of a DELETE was held after it had removed the key, and another was acked. An NFS client touched the empty directory. The first copy woke, and pruned it. The review of 7fcd523 found it in simulation.

**Cause.** Pruning tolerates the merged stamps that other deletes leave on a directory, and a touch leaves the same.

**Fix.** A directory whose mtime is set is no longer implied, as one whose mode is set is not.
A DELETE that finds another's tombstone also finishes that one's pruning before its own ack. Without that, `UnreadRequestsOfAFrozenFrontend` once saw an empty directory go after a retry
had been acked, on a starved machine. That this was the cause there is by reading; the test below shows the same in simulation.

**Tests.** `internal/fs`: `AHeldDeleteLeavesADirectoryThatWasTouchedSince`, `NoDirectoryIsPrunedAfterARetriedDeleteWasAcked`.

**Cost.** Such a directory outlasts its last key, like one that was made over NFS. The DELETE of a key that was deleted in the last two minutes reads its directory.
