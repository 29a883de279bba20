# GUEST10: three differences between a native mount and a local file system

Found by the third tester of the clients.

**An mtime that was set after a store into a mapping was lost.** The dirty page reached the cluster later, and moved it. The mount now has the pages written back first, which drops them too.
The test is `AnMtimeOutlastsAnEarlierStoreIntoAMapping` in `test/mount`.

**Still open: `..` of a directory that another machine has moved is its old parent.** The kernel answers that from its own entries, and asks the mount only for the directory's attributes, to check the caller's rights.
The mount could look for the new parent then, and have the new path looked up, at the price of a call for each such check. That was not tried. `TheParentOfAnOpenDirectoryFollowsItsMove` is expected to fail.

**Still open: a `rename` over a directory whose only files are unlinked but open gets ENOTEMPTY.** The mount could hide that directory first, as `rmdir` does. But the name would be absent for a moment, and renames must be atomic.
That was not tried. `ADirectoryWhoseOnlyFileIsUnlinkedCanBeReplaced` is expected to fail.
