# FOAM2: with `cache`, a file behind a link that had been repointed was not found

**How it showed.** Another machine pointed the link `current` from `v1` to `v2`, and removed `v1`. On a mount with `cache`, the next `open` of `current/two` got ENOENT, though both directories had that file. Found by a tester of the mount's fixes.

**Cause.** The fix for [GULL1](gull1-cached-directory-made-again.md) answers ENOENT for a name in a removed directory, if that directory's own path does not lead to it now.
But the caller had come by a cached link. After ESTALE the kernel would have read the link again, and ENOENT is final.

**Fix.** With `cache`, such a lookup gets ESTALE again. With `dir-cache` alone no link is cached.

**Test.** `TestMount/ACachedLinkLeadsToItsNewTarget` in `test/mount`.

**Cost.** With `cache`, the first `mkdir`, `symlink` or `link` in a directory that was made again gets ESTALE. The second works. That is under GULL1 in the known issues.
