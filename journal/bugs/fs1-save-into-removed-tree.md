# FS1, AUDIT5: what was saved into a tree after `rm -r` was acked, and then deleted

Found by the review of 7fcd523, and by the audit on real processes.

**How it showed.** A job removed its checkpoint, and made the same path again. Another machine still had the handle of an old subdirectory.
Its creates, writes and links there were acked, and gone two seconds later. No fault was needed.

**Cause.** Only the top of the tree was marked, and the deletes spared nothing once the removal was confirmed.

**Fix.** `fs/trash_removedtree.go`. Before the ack, every directory of the tree gets a flag, and its entries are fenced. A lookup or a change in a flagged
directory climbs to see whether it is in a removed tree, and gets `ESTALE` if so. That part compares no clocks. A request that is sent again does the same before its ack.

A file does not know its directories, and to flag a million files would take minutes. So a write to an old file is acked, and the deletes then spare the file,
which is put back. They spare what has changed since 100 ms after the removal, and the ack waits until 200 ms after it. With clocks that are within
the 100 ms that Shoal requires, nothing older than the removal is spared, and nothing newer than its ack is deleted. The same rule covers
the directories of a tree that takes over 5 s to flag.

The ctime cannot tell a write from the loss of another name, so [the inode keeps the one before](again3-removed-tree-comes-back.md).

**Tests.** `TestNothingCanBeSavedInARemovedTree`, `TestARemovalThatIsSentAgainShutsItsTree`, `TestAPausedCreateIsNotAckedAfterItsTreesRemoval` and
`TestAFileThatIsWrittenAfterItsTreesRemovalIsPutBack`, in `test/projects`.

**Cost.** The name still goes at once, but the answer takes 0.2 to 5 s, where it took a few round trips. Each directory costs two more CASes, and a wide one 1,024 more.
Large trees were not measured. A directory that is put back keeps its flag, and each lookup or change in it reads the directories above.
The flag is new, and needs no feature: an older front-end keeps it and ignores it.
