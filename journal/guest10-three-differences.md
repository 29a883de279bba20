# GUEST10: three differences between a native mount and a local file system

Found by the third tester of the clients.

**An mtime that was set after a store into a mapping was lost.** The dirty page reached the cluster later, and moved it. The mount now has the pages written back first, which drops them too.
The test is `AnMtimeOutlastsAnEarlierStoreIntoAMapping` in `test/mount`.

**A `rename` over a directory whose only files were unlinked but open got ENOTEMPTY.** Hiding that directory first, as `rmdir` does, would leave its name absent for a moment.
So the mount now moves those files to a new hidden directory beside it, which only the caller may enter, and tries again (`vacate`). The test is `ADirectoryWhoseOnlyFileIsUnlinkedCanBeReplaced`.
A `rename` that is refused for a directory that is not empty takes one more round trip.

**Still open: that refusal remains if the directory holds a hidden subdirectory,** or the caller may not move its files. Such a subdirectory would lose its path in the trash by a move, which was RUN6.
`ADirectoryWhoseOnlySubdirectoryIsRemovedCanBeReplaced` is expected to fail.

**`..` of a directory that another machine had moved was its old parent.** The kernel answers that from its own entries, and no notice moves one. But it first asks for the directory's attributes, and a move changes the ctime.
If that has changed since the directory was last looked up, the mount asks the cluster for the parent. If it is another, the mount finds the new path, and has a process look that up with the caller's rights (`internal/mount/parent.go`).
The tests are `TestTheParentOfAnOpenDirectoryFollowsItsMove` and `TestTheParentFollowsAMoveToAnotherNameThatOnlyItsUserMaySee`.

A first version waited 5 s for a process that needed a lock which the caller itself held. It also made one attempt, which was lost 11 times in 20 while another program renamed without pause.
Now a process that has waited 0.2 s for a lock is given up until the next call, and one that fails is started up to eight times. All 20 were then right.

**Cost.** One more round trip for a call by a relative path or a descriptor, if its directory has changed since the last. So each create or unlink of a series in the working directory has one. Whole paths seldom do.
The first call after a move starts a process, which took up to 0.06 s, and may list the new parent for up to 10 s. With five programs on two mounts that moved four directories without pause,
they made about 40% fewer calls, and the slowest took 0.74 s in place of 0.19 s. That is from one run of each, on a busy machine.

**Still open: `..` stays the old parent if that lookup cannot be made.** The caller may lack the right to search the new path, or to list a parent in which the name is new. The directory may have left the mount's tree, or the attempts may run out.
A cluster finds no name by its inode. `TestTheParentOfARenamedDirectoryIsFoundWithoutTheRightToList` is expected to fail.
