# All the descriptors of a file share one inode in the kernel

**The problem.** The kernel ignores a reply about a file that a write has overlapped, so it kept an old size or mode ([APP1](../bugs/app1-kernel-ignores-a-stat.md)).
And it answers a `rename` by itself if both names lead to one inode ([GROMMET1](../bugs/grommet1-same-rename-twice.md)).
The mount met the first by running its own binary on its callers' descriptors in `/proc`, which took privileges.

| Option | For | Against |
|---|---|---|
| Give a file that has changed elsewhere a new node id, as gcsfuse does | The kernel cannot ignore the attributes of a new inode | Below |
| The same, but only while no descriptor can be mapped | Mappings stay coherent | The files that are left out are just those whose size matters |
| Hold back writes, and count on the replies to programs' own calls | No call of the mount's own | Nothing tells when a caller has taken its reply in. A lock and an append make no such call at all |
| **The mount looks the file up itself. Another id is only lent, and opens nothing** | One cache of pages. The result of the lookup shows what the kernel has | The mount must be able to reach itself by a path |

A new id was the plan. It was given up before it was built, because four things that were right would have become silently wrong:

- Each inode has its own pages. Two programs that mapped one file before and after a `chmod` elsewhere would not see each other's stores. sqlite's `-shm` is such a file.
- The old descriptors keep the old size. `sendfile` would give zeros after a truncation and an `fstat`, and the position after an append under a lock would be wrong.
- The kernel keeps the parts of a large `write` together by the inode's lock. Appends through two inodes would interleave.
- `/proc` shows the old descriptors as deleted, and a mount over the file is detached.

`TestMappingsShareTheirPagesAfterChangesElsewhere` and `TestTheKernelIsKeptCurrent` in `test/mount` guard the first two.

**A wrong guess.** We had held that only another process may call the mount, since a thread of its own that waits for a reply cannot be killed, and keeps the connection open.
It does so only through the table of descriptors that it shares. After `unshare(CLONE_FILES)` it can close its own copy of `/dev/fuse`.
