# WIRE1: correct programs with lock files got ESTALE

Found by the tester of NFS, in [the fix of LIMIT26](limit26-removed-lock-file.md). It was never released.
Three processes on one machine each took `flock`, compared inode numbers, and renamed a new file over the old. Every waiter's lock failed. So did a holder's own second lock on a file that it had unlinked.

**Cause.** Linux hides the open target of a rename as it does an unlinked file. And it gives a process a new number whenever that holds no lock, so the holder was not known again.

**Fix.** That change was undone. **Test.** `TestAFileThatLinuxHasHiddenCanStillBeLocked` in `internal/nfs`.
