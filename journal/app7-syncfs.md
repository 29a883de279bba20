# APP7: `syncfs` returns while the mount still holds the bytes

**How it showed.** A program wrote to an open file, and `syncfs` returned 0. The mount's process was killed, and the bytes were gone. Found by the second tester of the clients.

**Cause.** The mount hears nothing of the call. As far as we know, Linux sends FUSE_SYNCFS only to virtiofs and fuseblk mounts. go-fuse 2.12.1 has no handler for it either.

**Still open.** No fix was attempted. Left to try: to mount as fuseblk, which needs root, a block device for each mount, and a change to go-fuse. Or to make every `write` durable before it returns, which gives up write-behind.

**Test.** `TestSyncfsMakesWritesDurable` in `test/mount` is marked as expected to fail.
