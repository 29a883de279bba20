# How a drive makes writes durable

*2027-01-04. In force.* A small write or CAS is made durable in the drive's own log, acked, and only then applied to its place. Large writes go straight to their place with direct I/O, and share a sync.

**Commits.** d09558f has the drives, and 73e9018 their tests of crashes. ad9752e removed the first way of bounding the disk's queue. Buffered large writes are in 090c69e, and were removed in 457f80f.
d15e610 has the tests of the real syncs.

A drive has two spaces, each in a file. *Fast* is addressed by the byte, and is written through the log. *Bulk* is written in place, in aligned blocks, and holds the stripes.
An *Op* is one read, write or CAS.

All figures are from `go test ./internal/fabric/tcp -run '^$' -bench NAME -benchtime Nx`: 4 enclosures of 3 drives on
one virtual disk, 8 servers, real processes. The 32 cores and the disk were shared with other work (load average 50 to
160), so trust only differences that repeat. Pairs of figures are two interleaved runs.

## Fast: log, ack, then apply

A reader must get the old bytes at once while a write syncs, and a crash must not leave half an Op. So nothing touches
the Fast file until its record is durable. Until a write has been applied, it stays in a short list in memory, and readers lay that list
over what they read from the file. So the ack need not wait for the write to be applied.

Reads use `preadv2(RWF_NOWAIT)`, not a mapping. This was argued, not measured: a goroutine in a page fault holds up the
garbage collector's next pause, so one hung drive would stop the enclosure. In a profile of `Small/cas/2000` the comparison's
read is 8% of all samples, and applying 23%. Versions are now [remembered](small-requests.md), which spares most such reads. That run did 435,000 CASes/s at 10 µs of enclosure CPU each.

| Log written with (`Small/cas/64`, 50000x) | Enclosure CPU per CAS |
|---|---|
| O_DIRECT, then fdatasync (chosen) | 94, 97 µs |
| the page cache, then fdatasync | 110, 108 µs |

With 2,000 callers the two were level, at 18 µs. `fio --rw=write --bs=4k --overwrite=1` could not tell O_DSYNC from
O_DIRECT with fdatasync (849, 864 against 1,060, 828 a second); the explicit call is the one that a test can remove.

## Bulk: direct, in rounds

A *round* is the writes that share one sync. The disk must be kept busy, yet metadata commits must not queue behind those writes. These figures are from `BulkWrite/1024KiB`, 2500x, with a light stream of
CASes beside it:

| | MB/s | Enclosure CPU per MiB | Median CAS |
|---|---|---|---|
| rounds of 16 MiB, all at the disk at once | 1,727, 1,228 | 1.0, 1.0 ms | 34, 50 ms |
| rounds of 4 MiB, 1 MiB at the disk per drive | 1,239, 1,279 | 1.3, 1.2 ms | 17, 17 ms |
| the same, 1 MiB per enclosure | 1,243, 1,067 | 1.1, 1.1 ms | 10, 11 ms |
| rounds of 1 MiB (chosen at first) | 1,551, 1,321 | 1.2, 1.1 ms | 9, 8 ms |
| rounds of 4 MiB, buffered, with sync_file_range | 952, 2,545 | 4.1, 1.1 ms | 8, 13 ms |

**A wrong guess.** We thought that the depth of the disk's queue set the latency, and built a limit on it. The bytes written between syncs
mattered more, so that limit is gone. Concurrent writes within a round are gone too: they gave up to a quarter more at 32 KiB
(921, 666 against 853, 530 MB/s), but slowed the CASes (3.8, 5.0 against 2.1, 3.2 ms), and strips are mostly larger.

Buffered writes were not settled by this. They were both the slowest and the fastest run, and they would let a restore
read from memory (1 MiB reads: 6,300 MB/s warm, 1,500 cold). Direct writes were steady, keep checkpoints from pushing
the corpus out of the cache, and do not change cached pages that have been [spliced into a reply](fabric-transport.md) which is still being sent.

[Repeated on a quiet disk](checkpoint-stall.md), with whole checkpoints, direct writes stayed and rounds grew to 4 MiB.

## Every sync is needed

We removed each sync in turn, and ran the package's tests on a fake disk that tears unsynced sectors. A *checkpoint* here is the drive's own: it syncs Fast so that the log can be reused.

| The sync that was removed | Noticed by, among others |
|---|---|
| after a log record | TestCrashes |
| after a Bulk round | TestCrashes |
| of Fast, at a checkpoint | TestCrashes |
| of the superblocks; or only of the first copy | TestCrashWhileWritingSuperblocks |
| of the log, before replay | TestCrashWhileReplayingAnUnsyncedRecord |
| of Bulk, at opening | TestBulkBytesLeftByAKilledProcessAreDurableOnceRead |
| of the new Bulk file | TestCrashWhileFormattingOverARuin |
| of the directory, after removing the remains of an earlier drive | TestCrashWhileFormattingOverARuin |
| of the directory, after making the files | TestCrashes |
| of each directory on the way to a drive | TestEveryNameOnTheWayToADriveIsSynced |
| the system call itself, beneath the fake disk | TestTheHostsSyncsReachTheKernelAndReportItsErrors |
| of a key or cluster file, or of its directory | TestWritePrivateSyncsTheBytesAndThenTheName |

Removing only the sync of the first superblock went unnoticed until it had a test of its own. The last three rows lie below the interface
that the fake disk replaces. So `test/fsyncs` intercepts the real system calls, with seccomp. That showed a hole: the enclosure synced only
directories that it had just made itself, and not those that an operator had made with `mkdir`.

One loop syncs all three files at opening. For Fast that is not needed, and no test misses it: the checkpoint follows before any reader.

We also tried ignoring each sync's error. For a drive that is serving, TestAFailedSyncLosesTheDriveAndItsCache notices that. For a drive that is opening, no test did,
so we added TestADriveDoesNotOpenPastAFailedSync.

## A full host

Each drive holds back some of its host's space in a reserve file (`ballast` in the code), so that small writes can go on when the host is full. We tried that by hand, on a 30 MiB tmpfs and a 40 MiB ext4.
Bulk writes were refused. Small Fast writes got 31 or 32 fresh chunks from the reserve, although Bulk writes were competing for the space. The drive stayed up, and could then be restarted.

The reserve is given up a chunk at a time. If it were given up whole, the next Bulk write on any drive of the host would take it.

## Limits

- Another program's write is [noticed at once](rot.md), and a removed file at the next periodic check, within 100 ms. An ack
  first checks the file of its space, but reads in between do not check.
- Bytes that flip by themselves in Fast or Bulk are not the drive's to find. Their users keep checksums.
- `Media` is a random number that a blank drive draws when it is first used. A new Media means that the old contents are gone, not that the drive reads as zeros: an old copy of an earlier
  drive brings its own Media, and its bytes, back.
