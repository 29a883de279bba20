# FS8: a held move into `.trash` took away files that were saved after it was given up

**How it showed.** The client gave the move up, found the tree in place, and saved a file in it. The front-end woke, and that file gave `ENOENT`. The review of 7fcd523 found it in simulation.

**Cause.** The removal checked its age before its last swap, which could land at any later time. Writes below leave no stamp on the top.

**Fix.** It [claims its records](known4-change-below-a-renamed-directory.md) while it is young. A client that looks the tree up afterwards waits for it, or aborts it.

**Test.** `test/projects`: `AHeldRemovalHidesNoNewerWrite`.

**Cost.** One more swap, and a round of probes. Not measured.

**What is left.** A client that writes through a handle below the top, and looks nothing up, does not meet the claim. If the paused removal then commits, what it wrote is spared and put back, as before.
Each front-end's upkeep reads the removals every 2 s, and so aborts a claim that is still open then. The marked test runs without upkeep.
It also counts a front-end that is paused after its commit, and before it has [shut the directories](fs1-save-into-removed-tree.md). Nothing that was saved is lost in either case.

**A second attempt, which was not kept.** Every change waited, before its ack, for a read of the removals that was at most 100 ms old. That aborts a paused claim.
The marked test then failed at 62 steps, where it had failed at 63. And a paused removal held up a create in an unrelated directory for 209 ms, where that had taken 6 ms. Every writer in the cluster would depend on one page.

**A third attempt, which was kept.** Before it claims the top, the removal spends up to 50 ms on flagging the directories below (`fs/forewarn.go`). A change in one of those climbs, and so meets the claim or the removal.
The test is `AHeldRemovalHidesNothingThatWasMadeThroughAHandle`, which was the marked one. It costs a swap for each directory, and up to 50 of the 350 ms that the claim has. A tree with no subdirectories pays nothing.
If the removal is refused the flags stay, and each lookup or change in those directories reads the ones above. The flag needs no feature: an older front-end keeps it and ignores it.

**A tree that is too large to flag.** The removal then flags its project's drop box instead, before its claim. Every create, link and rename by a handle watches that inode, and climbs if it has the flag.
Unlike the second attempt, nobody waits there: the flag is set by a swap of its own, and the claim is met only by those who climb to it. Upkeep takes the flag off once the project has no removed tree.
The tests are `AHeldRemovalOfALargeTreeHidesNothingThatWasMadeThroughAHandle` and `CreatesStopClimbingOnceALargeTreeHasBeenTakenApart`.
It costs each such change one more watched record, if it is two or more levels below a project's top. For up to 30 s after a large tree has gone, it also reads the directories above.

**A link in a bucket that is being deleted** is now [closed with its directories](sec6-refused-delete-bucket.md).

**No fix left to try.** The marked test now writes to an existing file, which does not know its directories. Such a write can meet the removal only on a record that every writer reads, which was the second attempt, or on the file's own inode.
To flag every file, or every directory of a large tree, takes longer than a client waits. The request would then be old before its claim, and could never be told from one that was given up, so no large tree could be removed.
