# WEEK7: a directory that another machine has removed gives ESTALE, where a local disk gives ENOENT. It is open

**Found by** the review of 613619b0. Of two `rm -rf` of one tree, one often exits with 1.

**Why it is open.** The cluster gives the same ESTALE for a directory that has left its export, or lies in a tree that `shoal rm` has removed. Those still have their names.
To answer ENOENT, or an empty listing, for all three would have `rsync --delete` empty a copy. A fix needs the cluster to say that a directory was removed while it was empty. None has been built.

**Test.** `ADirectoryThatAnotherMachineHasRemovedHasNoNames` is expected to fail.
