# PLUG3: `getcwd` gave a name that had never existed, after another machine had renamed the directory. It came with the fix of ASTRAY1

**Found by** the tester of the clients, in 39 of 40 renames.

**Cause.** To move the kernel's entry, the mount always went by a made-up name, which the entry kept for a round trip to the cluster.

**Fix.** It uses the true name, unless a program is looking that up.

**Test.** `GetcwdGivesOnlyPathsThatAMovedDirectoryHasHad`.

**Left.** If a program's lookup of the new path is what finds a move to another parent, `getcwd` in that directory can still give the made-up name until that lookup has been answered. No call to the cluster falls into that time.
The kernel makes one lookup of a name at a time, so the mount cannot use the true one then.
`TestGetcwdGivesNoMadeUpNameWhileALookupFindsAMove` is expected to fail.
