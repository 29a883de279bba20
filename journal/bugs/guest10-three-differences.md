# GUEST10: three differences between a native mount and a local file system

Found by the third tester of the clients.

**An mtime that was set after a store into a mapping was lost.** The dirty page reached the cluster later, and moved it. The mount now has the pages written back first, which drops them too.
The test is `AnMtimeOutlastsAnEarlierStoreIntoAMapping` in `test/mount`.

**A `rename` over a directory whose only files were unlinked but open got ENOTEMPTY.** Hiding that directory first, as `rmdir` does, would leave its name absent for a moment.
So the mount now moves those files to a new hidden directory beside it, which only the caller may enter, and tries again (`vacate`). The test is `ADirectoryWhoseOnlyFileIsUnlinkedCanBeReplaced`.
A `rename` that is refused for a directory that is not empty takes one more round trip.

**That refusal remained if the directory held a hidden subdirectory,** or the caller could not move its files. Such a subdirectory would lose its path in the trash by a move, which was RUN6.
[The cluster now keeps open files](../design/lingering-files.md), so the directory really is empty, and `vacate` has gone. The test is `ADirectoryWhoseOnlySubdirectoryIsRemovedCanBeReplaced`.

## The parent of a moved directory

**`..` of a directory that another machine had moved was its old parent.** The kernel answers that from its own entries, and asks the mount only for the directory's attributes, to check the caller's rights.
No notice moves an entry, and one that is dropped keeps its parent. Linux's NFS client gives the old parent too.

| Option | Outcome |
|---|---|
| At that check, look up the new path, and have each request wait | Built, and undone. A caller in a rename holds the locks that the lookup needs, and [32 workers waited in turn, for 12 s](foam1-following-a-move-stalls.md) |
| Answer the check with ESTALE once | The kernel walks again from the same entry |
| Look up the new path in the background | The first `..` is wrong |
| Always refuse the old parent just after a check of the directory | It also refuses `fstat(dir)` followed by `fstat(old)`, for ever |
| **All of those together** | Taken |

**Fix** (`internal/mount/parents.go`). There is one lookup for each move, and all requests share one wait of 0.2 s for it. A thread that is answered before it has ended, and turns next to the old parent, gets ESTALE.
The kernel then gives up its locks and starts the call again, so that thread can wait safely. Nothing but speed depends on the 0.2 s.
A new procedure, PATH, tells the new path from the names that directories keep in their inodes. It needs no listing, and no right to list.

**A wrong guess.** We had held that a refusal at the old parent would fail `fstat(dir)` followed by `mkdirat(old, "x")`. The kernel repeats that call, and its second try does not follow a check of `dir`.

**Tests.** `TheParentOfAnOpenDirectoryFollowsItsMove`, `AParentIsFollowedIntoADirectoryThatRootMayNotSearch`, `AParentIsNeverWrongWhileRenamesGoOn` and `TheParentOfADirectoryThatHasLeftTheMountIsRefused`.

**Cost.** A round trip when a directory's ctime has moved since it was last seen in its parent. A move can hold up the mount's renames for 0.2 s, once in each attempt of up to 10 s.

## What no mount can tell

[A review](../runs/review-of-the-proofs.md#guest10s-second-proof) found that this proves too little. It holds only for a mount that is stopped, or may not see or trace its caller. The rest is open.

- `getcwd` and `/proc/PID/cwd` make no request. A run in which a program calls them is, to the mount, one in which it sleeps.
- `openat(dir, "..", O_PATH)` makes one request, a GETATTR of `dir`. So does `fstat(dir)`, which must succeed. If the new parent is outside the mount, the kernel can have no entry for it, so the first must fail or be wrong.
  The same holds for a mount that cannot reach the new path. It holds too while the lookup is held up, unless `fstat` is to fail, or a rename that holds the locks is to wait for itself.
- Threads outside the mount's PID namespace all have the number 0. One's check of `dir`, another's request, and the first one's check of `old` look like three calls by whole paths.
