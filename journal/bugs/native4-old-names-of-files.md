# NATIVE4: with `cache`, a listing brought an old name back, and a save overwrote another file. Also GROMMET1 and NATIVE8

**Found by** the review of 613619b0.

**How it showed.** During a listing, another machine renamed `f` to `backup`, and this one made a new `f`. The listing went on, and the next save of `f` overwrote `backup`.

**Cause.** The listing gave the kernel entries from a page of any age. It heeded this mount's removals, but not its creates or later lookups. And any cached name of a file could be opened for writing.

**Fix.** A mount that can change files keeps none of their names. A listing gives no entry for a name that the kernel has, or in a directory where this mount has since made one.
An entry's life counts from when the cluster was asked.

That also ends GROMMET1, whose EINTR guarded a rename between two cached links. NATIVE8 was the same refusal of an `unlink`, whose lookup the mount took for a rename's second. It now looks which call that is, and forgets a thread's lookups at its next open or change.

**Price.** With `cache` and without `ro`, each use of a file costs a lookup.

**Tests.** `ASaveByACachedNameSparesTheFileThatHadIt`, `AListingThatGoesOnHidesNoNewFile`, `AnOldKernelRenamesAnOpenLinkWhenAnotherIsRemoved` and `AnOpenLinkInACachedDirectoryIsUnlinkedAfterAnotherWasReplaced`.

**The rest.** A mount that may not trace its callers could still give NATIVE8's EINTR, once. That ended with [WEEK2](week2-changes-through-a-stale-path.md), since a mount that can unlink keeps no directories.
`TestAnOpenLinkIsUnlinkedThroughAMountThatMayNotTrace` in `test/mount` shows it.
