# APP7: `syncfs` returns while the mount still holds the bytes

**How it showed.** A program wrote to an open file, and `syncfs` returned 0. The mount's process was killed, and the bytes were gone. Found by the second tester of the clients.

**Cause.** The mount hears nothing of the call. Linux 7.3 sends FUSE_SYNCFS only to virtiofs and fuseblk mounts.

**Fix.** A `write` returns only when its bytes are durable, unless the mount is given `write-behind`.

**Test.** `test/mount`: `SyncfsLeavesNoWriteInTheMount`. The other tests of mounts ask for write-behind, as they always had it.

**Cost.** Without that option, writes are much slower, and wait through an outage. MB/s of one `dd` with `conv=fsync`, in two runs on four cores of a busy machine:

| Each write | Durable | `write-behind` |
|---|---|---|
| 4 KiB | 2.4, 2.9 | 43, 49 |
| 128 KiB | 67, 47 | 352, 431 |
| 1 MiB | 173, 178 | 455, 550 |
| 32 MiB | 168, 175 | 436, 510 |

**What remains.** The bytes of a mount with `write-behind`, and mapped pages on any: the kernel only starts to write those back. `SyncfsMakesMappedPagesDurable` is expected to fail.

**Proof.** A program stores into a mapping, or writes with `write-behind`. In one run it then calls `syncfs`, which must not return yet. In the other it calls `sync_file_range` to start the write-backs, which must return at once.
The mount gets the same write-backs in both, and no other request. Only a request's answer can hold a caller or fail it.

**The attempt that failed.** A mount as fuseblk on an empty loop device was written, with a handler for FUSE_SYNCFS patched into go-fuse. It was dropped for what a bare fuseblk server showed: killed as the last process of its mount namespace, as in a container, it never ends.
The kernel unmounts before it closes `/dev/fuse`, and waits in `fuse_conn_destroy` for the dead process to answer DESTROY. Only an abort through `/sys/fs/fuse/connections` freed it. That is worse than the bug.

Later kernels are to let a privileged mount ask for the call, by the flag FUSE_HAS_SYNCFS. Linux 7.3 does not offer it, so it could not be tried.
