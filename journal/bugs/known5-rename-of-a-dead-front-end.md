# KNOWN5: the rename of a front-end that was killed carried away a PUT that was acked after its death

**How it showed.** A front-end died while it renamed `d`. 200 ms later `PUT d/e/f` was acked, and read back. Seconds later the key was under `x/`. A paused front-end did the same (KNOWN1). The review of 7fcd523 found it in simulation.

**Cause.** The deciding swap was on one drive only, and was completed later. The PUT only watched the directory's lease, and read past the rename's intent.

**Fix.** The rename of a directory whose lease runs [claims its records](known4-change-below-a-renamed-directory.md), and is refused unless it has done so while it is young. The PUT then waits for it, or aborts it, which also settles a swap that is half done.

**Tests.** `internal/fs`: `AnAckedKeyIsNotCarriedAwayByADeadFrontend`, `AHeldRenameCarriesAwayNoKeyThatCameJustAfter`. `TheRenameOfADeadFrontEndDoesNotCarryAwayALaterKey` and `rig.Moves` had been loosened to allow this, and are strict again.

**Cost.** Such a rename takes one more swap, and a round of probes. Not measured.
