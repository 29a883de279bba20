# ORDER1: a move into `.trash` took a write that came up to 100 ms after it

**Fixed.** This was left of [KNOWN1](known1-grace-of-a-held-request.md), whose proof covers only the real error of the clocks.

**How it showed.** A move reaches a front-end that is slow to serve it. 20 ms later a file is written in its tree through another, and acked. The move then commits, and the file is deleted with the tree.
`test/projects`: `AHeldRemovalSparesWhatCameAMomentAfterIt`.

**Cause.** The removal spared what had changed since its arrival plus 100 ms, which is the bound on the clocks' error.

**Why the measured error would not do.** A stamp was the earliest time that its writer's clock allows. But the removal judges by the times in entries and inodes, which are plain readings,
and the mover knows only its own clock's doubt. A writer whose clock is ahead would have its last file spared, although that came before the move. The tree would then come back after the ack.

**Fix.** [A reading of the clock is now the latest that the time can be, and is outwaited before the ack](../design/commit-wait.md). So the times in entries and inodes are as good as stamps.
One that was acked before the move arrived is earlier than the move, and one that was written afterwards is later, unless the mover's own clock is in doubt. The removal needs no margin but two:

- 0.4 ms, which two clocks may leave out of their doubt.
- What the median of another majority of the enclosures can be ahead, as measured. That is nothing if their clocks agree. Without it, a writer that had joined while an enclosure was dead had its last file put back.

No format changes, and no write does more. The fix does not depend on how the removal claims or fences its tree.

| Not built | Why not |
|---|---|
| Judge by the records' stamps | They are dropped after two minutes, and a tree can wait longer for its deletes. A lasting one is a new field in every inode and entry |
| Fence the tree first, and refuse the move if anything in it has changed | It must read the whole tree before its ack. And a tree in which a job is running could never be removed |

**Tests.** The marked one, which now also writes 1 ms after the move. `ARemovalTakesWhatWasAckedJustBeforeIt` holds the other side: it fails without the commit wait, or without the second margin.

**What is left** is the clocks' error, as in KNOWN1's proof. `shoal rm -r` is an operator's command, and is concurrent with whatever is written while it runs.
