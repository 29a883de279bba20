# PLUG5: with `dir-cache`, the new name of a renamed directory showed another directory's files

**Found by** the tester of the clients.

**Cause.** Another machine had put a new directory under a cached name. The cluster renamed that one, and the kernel moved its entry of the old one.

**Fix.** With a cache, the rename says which directory it expects at its old name too, and gets ESTALE for another. The kernel then looks again.

**Test.** `ARenameOfACachedNameShowsTheDirectoryThatItHasMoved`.
