# PULSE1: with slow metadata, a move into `.trash` was refused for ever

**How it showed.** With answers that took 200 ms, a lone client's RENAME into `.trash` was refused 39 times of 39. With 100 ms it took 8 tries. Found by the second tester of the core, on real processes.

**Cause.** [The fix of FS8](fs8-held-removal.md) has the move claim its tree within 350 ms of its arrival. That takes several round trips and a sync.

**Fix.** A client that repeats a refused rename has shown that it waits. Its copy may take as long again for the claim as the client has been trying, up to 30 s, unless the front-end is stopped for 350 ms meanwhile.
The stamps judge it as before, and the removal still spares whatever was saved after its 350 ms.

**Test.** `test/projects`: `ATreeCanBeMovedIntoTheTrashOnSlowDrives`.

**Cost.** The first copy is still refused, which costs Linux 5 s. A copy that a cut from the enclosures has held is [refused too](fs8-held-removal.md).
