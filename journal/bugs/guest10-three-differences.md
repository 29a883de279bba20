# GUEST10: three differences between a native mount and a local file system

Found by the third tester of the clients.

**An mtime that was set after a store into a mapping was lost.** The dirty page reached the cluster later, and moved it. The mount now has the pages written back first, which drops them too.
The test is `AnMtimeOutlastsAnEarlierStoreIntoAMapping` in `test/mount`.

**A `rename` over a directory whose only files were unlinked but open got ENOTEMPTY.** Hiding that directory first, as `rmdir` does, would leave its name absent for a moment.
So the mount now moves those files to a new hidden directory beside it, which only the caller may enter, and tries again (`vacate`). The test is `ADirectoryWhoseOnlyFileIsUnlinkedCanBeReplaced`.
A `rename` that is refused for a directory that is not empty takes one more round trip.

**Still open: that refusal remains if the directory holds a hidden subdirectory,** or the caller may not move its files. Such a subdirectory would lose its path in the trash by a move, which was RUN6.
`ADirectoryWhoseOnlySubdirectoryIsRemovedCanBeReplaced` is expected to fail.

**Still open: `..` of a directory that another machine has moved is its old parent.** The kernel answers that from its own entries, and asks the mount only for the directory's attributes, to check the caller's rights.
No notice moves an entry. A fix was made, which looked for the new parent at that check, and had another process look up the new path.
It was undone, because it [held up the mount's renames for 10 s and more](foam1-following-a-move-stalls.md). `TheParentOfAnOpenDirectoryFollowsItsMove` is expected to fail.
