# GUEST10: three differences between a native mount and a local file system

Found by the third tester of the clients.

**An mtime that was set after a store into a mapping was lost.** The dirty page reached the cluster later, and moved it. The mount now has the pages written back first, which drops them too.
The test is `AnMtimeOutlastsAnEarlierStoreIntoAMapping` in `test/mount`.

**A `rename` over a directory whose only files were unlinked but open got ENOTEMPTY.** Hiding that directory first, as `rmdir` does, would leave its name absent for a moment.
So the mount now moves those files to a new hidden directory beside it, which only the caller may enter, and tries again (`vacate`). The test is `ADirectoryWhoseOnlyFileIsUnlinkedCanBeReplaced`.
A `rename` that is refused for a directory that is not empty takes one more round trip.

**That refusal remained if the directory held a hidden subdirectory,** or the caller could not move its files. Such a subdirectory would lose its path in the trash by a move, which was RUN6.
[The cluster now keeps open files](../design/lingering-files.md), so the directory really is empty, and `vacate` has gone. The test is `ADirectoryWhoseOnlySubdirectoryIsRemovedCanBeReplaced`.

**`..` of a directory that another machine has moved is its old parent.** The kernel answers that from its own entries, and asks the mount only for the directory's attributes, to check the caller's rights.
No notice moves an entry. A fix was made, which looked for the new parent at that check, and had another process look up the new path.
It was undone, because it [held up the mount's renames for 10 s and more](foam1-following-a-move-stalls.md). `TheParentOfAnOpenDirectoryFollowsItsMove` is expected to fail.

**A proof that falls short.** A program has `old` and `old/dir` open. Another machine moves `dir` into `new`.

- Run 1: the program calls `mkdirat(dir, "../x")`. The new directory belongs in `new`.
- Run 2: it calls `fstat(dir)`, and then `mkdirat(old, "x")`. It belongs in `old`.

The kernel follows `..` by itself. So in both runs one thread sends a GETATTR of `dir`, a GETATTR of `old`, and a LOOKUP and a MKDIR of `x` in `old`.
No reply to a GETATTR moves an entry, and one that is dropped keeps its parent. To refuse that GETATTR would fail run 2, and every program that works in a directory which has been moved.
What is left is to call the kernel from outside before answering, as the fix that was undone did. That cannot end while the caller holds the lock of `new`, as it does in a rename, and the request does not say so.
Linux's NFS client gives the old parent too, for the same reason.

That shows only that no reply is enough. One action suits both runs, which is to move the entry first, and the fix that was undone did so. Its stalls were a price, so the bug stays listed.

**Other ways, weighed by reading only.** None was built.

- To answer the GETATTR with ESTALE once only makes the kernel walk again from the same entry.
- To look up the new path in the background leaves the first `..` wrong.
- To refuse the MKDIR in `old` after a GETATTR of `dir` would fail run 2, unless the mount read the path from its caller's memory.
- To bring back the fix for callers that `/proc` shows not to be in a rename would spare those the stall. The others could still wait behind a rename's locks, and a rename through `..` would stay wrong.
