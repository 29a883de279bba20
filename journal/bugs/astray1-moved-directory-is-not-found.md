# ASTRAY1: `cp -r` into a directory that another machine had moved overwrote other files, and exited with 0. Also KEEL7 and NATIVE2

**Found by** the audit before 613619b0. The review of that release found its cause, and NATIVE2.

**How it showed.** The first lookup of the new path got ESTALE while other programs were renaming, or changing the old parent. `cp` took that for absence, and copied onto its target in place of into it.

**Cause.** The kernel has one entry for a directory. A lookup under another parent must move it, and only tries the rename lock and the old parent's lock. The mount never hears that this has failed.

**Fix.** No program's lookup has to move an entry any more. The mount knows the place of each id that it has given for a directory. When a lookup finds that elsewhere:

1. A rename, `mkdir` or `rmdir` is lent an id, since it holds the locks itself.
2. For any other call, the mount moves the entry first, by a lookup of a made-up name in the new parent. It can repeat that, and learns the outcome.
3. If that has not worked after 0.2 s, the directory gets a new id. Only what programs keep depends on that limit, and not whether the lookup succeeds.

**What failed.** A trial always gave a new id. That ended the loss, but at every move the programs in the directory lost `getcwd`, which stops git, and their `flock`.
It also failed a directory for good if its entry could not be moved, which stopped workers that were renaming in it.

**NATIVE2.** After an `rmdir`, or a rename onto a name, the kernel holds the directory that it had there for dead, and lists it as empty. If another machine had just moved that away, it was alive.
Those calls now say which directory they expect, and get ESTALE if the name has another or none. The kernel then looks again.

**Price.** The first lookup of a moved directory that the kernel still has takes a walk to its new parent. Threads that change names can be held for up to 0.2 s meanwhile.

**Tests.** `test/mount/moves_test.go`, and the tests that were marked for KEEL7 and for `getcwd` after a rename.

**Left.** After step 3, programs in the old id lose `getcwd`, and their `flock` and watches no longer reach the new one. GUEST10 stays open for `..` with `O_PATH` where the mount cannot follow.
