# HALYARD1: with `cache`, an unlock through a read-only descriptor did not flush mapped pages

The tester of the clients found it, with no fault.

**How it showed.** Two native mounts had `cache`. On each, a program mapped one file, and locked it with `flock` through a second, read-only descriptor, as `flock(1)` does.
They added 1 to a counter in turn, under the lock. After 200 increments it stood at 100, and no call had failed.

**Cause.** So that a corpus's readers keep their cache, such a mount dropped no pages at an unlock through a read-only descriptor. But `flock` gives an exclusive lock through any descriptor.

**Fix.** The pages are also dropped, and so written back, if the file is open for reading and writing anywhere on that mount. A writable mapping keeps it so.

**Test.** `test/mount`: `Locks/AnyUnlockFlushesACachedFilesPages`.

**Cost.** While a file is open for reading and writing, each shared lock and each unlock of it empties that mount's cache of it, as without `cache`. Files that are only read keep theirs. No format or protocol changes.
