# WIRE2: a refused lock dropped one that its owner already held

Found by the tester of NFS, in [the fix of LIMIT26](limit26-removed-lock-file.md). It was never released. Two machines then held conflicting locks.

**Cause.** The grant was taken back by unlocking its whole range, and not by restoring what the owner had had.

**Fix.** That change was undone, and no grant is taken back. **Test.** `TestAFileThatLinuxHasHiddenCanStillBeLocked` in `internal/nfs`.
