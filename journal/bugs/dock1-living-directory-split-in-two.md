# DOCK1, DOCK2: a directory that had been moved aside was split in two

**How it showed.** A directory was moved aside, and another was renamed onto its name. For programs in the first, `getcwd` then failed, two got an exclusive `flock` on it, and calls below it got ESTALE.
The first move was another machine's, or one that a `stat` overlapped. Found by the tester of [the fix for SPADE3](spade1-hidden-directory-takes-a-newer-path.md), which had caused both.

**Cause.** The mount gave a new id to whichever directory it had last seen at the name that a rename took. A lookup that ended after a rename also put the directory's place back.

**Fix.** A directory gets a new id only if the cluster says that it has gone, or the mount has hidden it. A lookup that began before this mount's last rename of a directory leaves its place alone.

The second test also found an older fault. A lookup that the mount had made early could be answered after a rename, and the kernel then moved the directory back, so that its next rename got ESTALE. Such a lookup is now made again.

**Tests.** `test/mount`: `ADirectoryThatWasMovedAsideIsNotTakenForReplaced` and `LookupsThatOverlapItsRenamesSplitNoDirectory`.

**Cost.** One more round trip for each `rmdir`, and each rename over a directory.
