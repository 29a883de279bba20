# ORDER1: a move into `.trash` takes a write that came up to 100 ms after it

This is left of [KNOWN1](known1-grace-of-a-held-request.md), whose proof covers only the real error of the clocks. It is open.

**How it shows.** A move reaches a front-end that is slow to serve it. 20 ms later a file is written in its tree through another, and acked. The move then commits, and the file is deleted with the tree.
`test/projects`: `AHeldRemovalSparesWhatCameAMomentAfterIt`.

**Cause.** The removal spares what has changed since its arrival plus 100 ms, which is the bound on the clocks' error.

**Why the measured error will not do.** A stamp is the earliest time that its writer's clock allows. But the removal judges by the times in entries and inodes, which are plain readings,
and the mover knows only its own clock's doubt. A writer whose clock is ahead would have its last file spared, although that came before the move. The tree would then come back after the ack.

**What is left to try.** The removal could judge by stamps. Every write would then have to leave one where the deletes can see it. That was not built.
