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

**A third attempt, which was kept.** Before it claims the top, the removal spends up to 50 ms on flagging the directories below (`fs/trash_forewarn.go`). A change in one of those climbs, and so meets the claim or the removal.
The test is `AHeldRemovalHidesNothingThatWasMadeThroughAHandle`, which was the marked one. It costs a swap for each directory, and up to 50 of the 350 ms that the claim has. A tree with no subdirectories pays nothing.
If the removal is refused the flags stay, and each lookup or change in those directories reads the ones above. The flag needs no feature: an older front-end keeps it and ignores it.

**A tree that is too large to flag.** The removal then flags its project's drop box instead, before its claim. Every create, link and rename by a handle watches that inode, and climbs if it has the flag.
Unlike the second attempt, nobody waits there: the flag is set by a swap of its own, and the claim is met only by those who climb to it. Upkeep takes the flag off once the project has no removed tree.
The tests are `AHeldRemovalOfALargeTreeHidesNothingThatWasMadeThroughAHandle` and `CreatesStopClimbingOnceALargeTreeHasBeenTakenApart`.
It costs each such change one more watched record, if it is two or more levels below a project's top. For up to 30 s after a large tree has gone, it also reads the directories above.

**A link in a bucket that is being deleted** is now [closed with its directories](sec6-refused-delete-bucket.md).

**A repeated move that a cut holds** had up to 30 s for its claim, [for the sake of slow drives](pulse1-trash-on-slow-drives.md). It loses that time now if an enclosure has been out of reach, or silent for 500 ms, since it arrived.
The watchdog's "sure" cut of 150 ms would not do, since slow drives look like that. The test is `ARepeatedRemovalThatACutHoldsHidesNoNewerWrite`.

## Why the rest cannot be fixed

What is left is a write to a file that is in the tree already. The marked test asks that, if the write is acked, the file still has its path. Take two runs:

1. A program moves the tree into `.trash`. The removal commits and is answered. A job that has a file of the tree open then writes to it.
2. The same, but the answer is lost, or the program is killed as it arrives. Its user takes the move to have failed, and writes to the file.

The cluster gets the same calls at the same times, and does the same. In the first run the tree must stay removed, since that was acked. The write must be served, as any write to an open file that has been unlinked,
and [the manual](../../docs/projects.md#removing-a-tree) promises it. So in the second run too the write is acked, and the file has no path.

A front-end that is paused after its claim adds nothing to this. A claim is made while the client still waits, and if it commits, it counts as having done so then: whoever looks at the tree in between aborts it.
So every client sees just what it sees in the second run. To refuse the write in the paused run alone would give a client nothing to rely on.

On slow drives a repeated move may claim late. Its client may still be waiting, while another machine writes in the tree. Or it may have given up, and written there itself. These too are the same calls.
The first move must succeed in the end, or a tree in which a job is running could never be removed from slow drives.

In each case the bytes are kept, and the removal puts the file back.
