# FS8: a held move into `.trash` took away files that were saved after it was given up

**How it showed.** The client gave the move up, found the tree in place, and saved a file in it. The front-end woke, and that file gave `ENOENT`. The review of 7fcd523 found it in simulation.

**Cause.** The removal checked its age before its last swap, which could land at any later time. Writes below leave no stamp on the top.

**Fix.** It [claims its records](known4-change-below-a-renamed-directory.md) while it is young. A client that looks the tree up afterwards waits for it, or aborts it.

**Test.** `test/projects`: `AHeldRemovalHidesNoNewerWrite`.

**Cost.** One more swap, and a round of probes. Not measured.

**What is left.** A client that writes through a handle below the top, and looks nothing up, does not meet the claim. If the paused removal then commits, what it wrote is spared and put back, as before.
