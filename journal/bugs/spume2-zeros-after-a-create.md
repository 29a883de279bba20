# SPUME2: zeros that a mapping stored were dropped after a create had found the file there

**How it showed.** A mount with `cache` saw a file while it was short. Another machine filled it, and renamed it just as the first opened the new name with `O_CREAT`.
The first then stored zeros through a mapping. `msync` and `fsync` succeeded, but the zeros were missing, in 60 of the 75 rounds in which the race came about. Found by the tester of the native mount.
An earlier try at [this lead](leads.md) had not reproduced it.

**Cause.** That of [MOOR2](moor2-zeros-after-a-lookup.md). The kernel took the new size from the reply to the create, on which the mount does not count. So the mount took all the new pages for padding.

**Fix.** `openExisting` calls `showChanges`, as `Open` does, and answers with the size that it has shown. With `O_TRUNC` there is nothing to show.
The tester's case then lost nothing, in the 63 rounds in which the race came about.

**Test.** `test/mount`: `ZerosAreStoredAfterACreateHasFoundAFileThatHasGrown`.

**Cost.** Such an open may send the kernel the notices that any other open does. No format or protocol changes.
