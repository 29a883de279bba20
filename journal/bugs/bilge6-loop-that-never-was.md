# BILGE6: `fsck` found a loop that never was

Suspected by a tester who read the code, and shown in virtual time by moving directories at one point of each scan. It has not been seen on real processes.

**How it showed.** `a/y/x/b` became `b/a/y/x` and back again during each of three scans. The check said that `y` was inside itself, for which `--repair` moves it to `/lost+found`.

**Cause.** A problem counts if three scans find it with the same ctime. But `y` was never moved, and nor was its child, so its ctime stayed.

**Fix.** The problem holds a digest of all the loop's members, and of how often each has been moved. If three scans agree on that, none moved during the second.

**Test.** `internal/fs`: `ACheckSeesNoLoopInDirectoriesThatChangePlaces`.

**Cost.** Eight more bytes of memory for each directory.
