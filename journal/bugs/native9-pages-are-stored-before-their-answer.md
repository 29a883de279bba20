# NATIVE9: programs that ended well lost their mapped stores. Also NATIVE3, NATIVE10, APP3, SHORT1 and most of GAFF2

**Found by** the review of 613619b0.

**How it showed.** Four ranks filled their own columns of one mapped file, and exited with 0. Up to half of their stores were dropped, with no fault.
After an old write error, a new descriptor's stores were dropped too (NATIVE3), and so were an owner's when another user had lost a right (NATIVE10).

**Cause.** The mount answered a write-back before it had stored the pages. It then had to guess whose they were, and whether that program still wanted them.
It took any end for a kill. Three rounds of fixes had each refined the guess. And the kernel sends pages under whichever descriptor was mapped last, whose failures and rights the mount applied to them.

**Fix.** Nothing depends on who has stored into a page any more.

- A write-back is answered once it is stored or refused. From Linux 6.16, `munmap` and exit wait for that answer.
- It ignores its descriptor's old failures. After EACCES it is sent as each other user who has the file open for reading and writing.
- Its commit checks its map leases. If one is lost, it lands only if nobody has written its range or truncated the file since the lease was known to be held.
- An older kernel does not wait. Its leases are marked as late, and an `open` for writing on another mount recalls those.
- A truncating mount marks its lease with its size. Of two such mounts, only one waits for the other (SHORT1).

The marks need the feature `fenced-mounts`. A lease of the new kind always has room for them, so a recall still needs none. The code that watched mappers, their descendants and outages has gone.

**What failed.** Recalling leases before the commit deadlocks: two mappers wait for each other for 5 s, and both lose their stores.
Refusing every page of a lost lease cost a mount that paused for 7 s all of its 256 pages, for one distant write.

**Price.**

- SIGKILL cannot end a program that maps a file with dirty pages during an outage. APP16's test of that has gone, since it is now the design.
- A drop sends one page at a time, and each waits for its commit. Recalling 16 MiB took 14.7 s in the trial, against 1.4. So the mount starts a `syncfs` when it sees such a drop, which gave 0.7 s. That can make a `umount` fail for a moment.

**Tests.** `test/mount/stores_test.go`. That of NATIVE10 is `TestAnOwnersStoresAreSavedAfterAnotherMapperHasLostItsRight`, which fails with the mount of 613619b0. Eight tests waited for a killed mapper's end during an outage. They now wait for it after the outage, and check the same bytes.
Two tests had a rival open the file after an old kernel's store, which now has that page stored first. Their rivals open it earlier.

## What is left

- A rerun that writes the very bytes which a page had before can still lose them, while the lease holds (GAFF2). From 6.16 the killed program must not have ended yet.
  Before 6.16 it is enough that the rerun uses NFS, or a descriptor from before the store.
- The pages of a lost lease are refused in blocks of up to 512 KiB. Without an `msync` or a `close`, no program hears of that.
- No kernel before 6.16 was run, only the mount's imitation of one.
