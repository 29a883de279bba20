# GROMMET1: two machines that made the same rename were both told that they had

**How it showed.** It was a documented limit of the native mount, with no test. A test then had another machine make the rename between the kernel's lookups of the two names.
The call succeeded for a file, and for a directory within its parent. Two workers that claim a task in that way would both have it.

**Cause.** The kernel finds one file under both names, takes them for hard links, and reports success without a call to the mount.

**Fix.** Only a rename looks up two names with no check of a directory between them. If a thread finds one file in that way twice, and the first name has gone, the mount lends the file another id (`internal/mount/moved.go`).
The kernel then asks for the rename, and gets ENOENT from the cluster.

**Tests.** `test/mount`: `OnlyOneOfTwoMachinesMakesTheSameRename` and `AFileThatIsMetUnderTwoNamesStaysOneFile`.

**Cost.** A note for each lookup, which was not measured. A rename between two links to one file takes one more round trip.

## With a cache, or a caller that cannot be seen

With `dir-cache` or `cache` the mount sees no checks of directories, and it cannot tell apart the threads outside its PID namespace.
For the first we tried asking `/proc` whether the caller is in a rename, and that passed the test. But it does not tell the old name from the new. By reading, a thread that had last looked up a file before it was moved,
and now renames it, would be lent an id too. The kernel then drops the true entry, with the paths of the programs below it. So that was taken out.

**Fix.** The mount remembers the names that it has given the kernel (`entries.go`). If a lookup finds a known inode under a new name, and an old one has gone, the kernel is told to drop the old one.
That needs the lock of the old directory, which a rename of the old name holds. So once it is done there is no such rename, and until then every lookup is lent another id.
A rename goes on with that, and gets the cluster's answer. A call that would open, enter or change it waits for the drop and gets ESTALE, at which the kernel looks the name up again.

A lasting new id would be simpler, but [would split an open file in two](../design/one-kernel-inode.md). To answer the lookup itself with ESTALE would fail a `mkdir` that should get EEXIST, and another thread could take the rename's refusal.

**Tests.** `OnlyOneOfTwoMachinesMakesTheSameRenameInACachedDirectory`, `OnlyOneOfTwoMachinesMakesTheSameRenameForACallerThatTheMountCannotSee` and `WhatIsRenamedInACachedDirectoryStaysOneInode`.

**Cost,** on such mounts only. The first `open` of a renamed inode walks its path twice. The kernel starts again only once, so [ESTALE can reach a program](keel7-rename-of-a-moved-directory.md).
A new link to a file that has changed costs a round trip for each of its other names that the kernel has.

## Hard links

With `cache`, the kernel could hold two names as links of one inode after another machine had replaced the first. It then answered a rename between them by itself.

| Option | Outcome |
|---|---|
| The lookup of a rename's target checks the file's other names ([patch](grommet1-check-other-names.patch)) | It needs Linux 6.2, before which a cached target is not looked up. An `rm` or `mv` took 200 ms more after another machine had removed a sibling, and `/proc` then showed an open descriptor as deleted |
| Cache no name of a file that has several links | Not enough, since the first name was cached while it was the only one. And a conda environment is all hard links |
| Drop the first name when the second comes | `/proc` shows its descriptors as deleted |
| **Cache a name only while the kernel has no other for that file** | Taken |

**Fix** (`hardlinks.go`). A second name is never cached, so every such rename makes a lookup, on any kernel. The first is expired by a notice that leaves its entry in place.
Until that is certain, each lookup of another name checks the first, and has it dropped if it has gone. A file that is not open here is lent an id at once. One that is open keeps its entry, and the lookup waits for the drop.
A mount with `ro` renames nothing, and caches all names.

**Still a refusal.** That drop cannot come while the caller holds the lock of the directory, so after 0.2 s the call gets EINTR. Any error but that and ENOMEM would cost the kernel the entry.
The notice is used from Linux 6.6. It is not certain for a name that was last looked up as a renewal, whose reply the kernel takes in under no lock.

**Tests.** `ACachedMountRenamesANameThatIsNoLongerALinkToItsTarget` and `AnOpenLinkKeepsItsPathWhenAnotherIsRemoved`. `AnOldKernelRenamesAnOpenLinkWhenAnotherIsRemoved` is expected to fail.
