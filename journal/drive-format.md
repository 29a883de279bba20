# How a drive makes writes durable

All figures are from `go test ./internal/fabric/tcp -run '^$' -bench NAME -benchtime Nx`: 4 enclosures of 3 drives on
one virtual disk, 8 servers, real processes. The 32 cores and the disk were shared with other work (load average 50 to
160), so trust only differences that repeat. Pairs of figures are two interleaved runs.

## Fast: log, ack, then apply

A reader must get the old bytes at once while a write syncs, and a crash must not leave half an Op. So nothing touches
the Fast file until its record is durable. Until it has been applied a write sits in a short list, which readers lay
over what they read from the file. That also takes the apply off the path of the ack.

Reads use `preadv2(RWF_NOWAIT)`, not a mapping. This was argued, not measured: a goroutine in a page fault holds up the
collector's next pause, so one hung drive would stop the enclosure. In a profile of `Small/cas/2000` the comparison's
read is 8% of all samples, and applying 23%. Versions are now [remembered](small-requests.md), which spares most such reads. That run did 435,000 CASes/s at 10 µs of enclosure CPU each.

| Log written with (`Small/cas/64`, 50000x) | Enclosure CPU per CAS |
|---|---|
| O_DIRECT, then fdatasync (chosen) | 94, 97 µs |
| the page cache, then fdatasync | 110, 108 µs |

With 2,000 callers the two were level, at 18 µs. `fio --rw=write --bs=4k --overwrite=1` could not tell O_DSYNC from
O_DIRECT with fdatasync (849, 864 against 1,060, 828 a second); the explicit call is the one that a test can remove.

## Bulk: direct, in rounds

The disk must be kept busy, yet commits must not queue behind it. `BulkWrite/1024KiB`, 2500x, with a light stream of
CASes beside it:

| | MB/s | Enclosure CPU per MiB | Median CAS |
|---|---|---|---|
| rounds of 16 MiB, all at the disk at once | 1,727, 1,228 | 1.0, 1.0 ms | 34, 50 ms |
| rounds of 4 MiB, 1 MiB at the disk per drive | 1,239, 1,279 | 1.3, 1.2 ms | 17, 17 ms |
| the same, 1 MiB per enclosure | 1,243, 1,067 | 1.1, 1.1 ms | 10, 11 ms |
| rounds of 1 MiB (chosen at first) | 1,551, 1,321 | 1.2, 1.1 ms | 9, 8 ms |
| rounds of 4 MiB, buffered, with sync_file_range | 952, 2,545 | 4.1, 1.1 ms | 8, 13 ms |

My guess was that the depth of the queue set the latency, and I built a gate for it. The bytes written between syncs
mattered more, so the gate is gone. So are concurrent writes within a round: they gave up to a quarter more at 32 KiB
(921, 666 against 853, 530 MB/s), but slowed the CASes (3.8, 5.0 against 2.1, 3.2 ms), and strips are mostly larger.

Buffered writes were not settled by this. They were both the slowest and the fastest run, and they would let a restore
read from memory (1 MiB reads: 6,300 MB/s warm, 1,500 cold). Direct writes were steady, keep checkpoints from pushing
the corpus out of the cache, and leave lent pages unchanged (see [the transport](fabric-transport.md)).

[Repeated on a quiet disk](checkpoint-stall.md), with whole checkpoints, direct writes stayed and rounds grew to 4 MiB.

## Every sync is needed

Each was removed in turn, and the package's tests run on a disk that tears unsynced sectors:

| Removed | Noticed by, among others |
|---|---|
| after a log record | TestCrashes |
| after a Bulk round | TestCrashes |
| of Fast, at a checkpoint | TestCrashes |
| of the superblocks; or only of the first copy | TestCrashWhileWritingSuperblocks |
| of the log, before replay | TestCrashWhileReplayingAnUnsyncedRecord |
| of Bulk, at opening | TestBulkBytesLeftByAKilledProcessAreDurableOnceRead |
| of the new Bulk file | TestCrashWhileFormattingOverARuin |
| of the directory, after removing a ruin | TestCrashWhileFormattingOverARuin |
| of the directory, after making the files | TestCrashes |
| of each directory on the way to a drive | TestEveryNameOnTheWayToADriveIsSynced |
| the system call itself, beneath the fake disk | TestTheHostsSyncsReachTheKernelAndReportItsErrors |
| of a key or cluster file, or of its directory | TestWritePrivateSyncsTheBytesAndThenTheName |

Removing the first copy's alone went unnoticed until it had a test of its own. The last three rows lie below the interface
that the tests replace, so `test/fsyncs` has the kernel hand over the real calls, by seccomp. That showed a hole: only
directories that the enclosure had itself just made were synced, and not those of an operator's `mkdir`.

One loop syncs all three files at opening. For Fast that is not needed, and no test misses it: the checkpoint follows before any reader.

Ignoring each sync's error was tried too. While a drive serves, TestAFailedSyncLosesTheDriveAndItsCache notices. While it opens nothing did,
until TestADriveDoesNotOpenPastAFailedSync.

## A full host

Tried by hand on a 30 MiB tmpfs and a 40 MiB ext4: Bulk was refused, small Fast writes took 31 or 32 fresh chunks from
the ballast while Bulk writes competed for them, and the drive stayed up and then restarted. The ballast goes a chunk
at a time because, given up whole, it would go to the next Bulk write on any drive of the host.

## Limits

- Another program's write is [noticed at once](rot.md), and a removed file at the next patrol, within 100 ms. An ack
  first checks the file of its space, but reads in between do not check.
- Bytes that flip by themselves in Fast or Bulk are not the drive's to find. Their users keep checksums.
- A new Media means that the old contents are gone, not that the drive reads as zeros: an old copy of an earlier
  drive brings its own Media, and its bytes, back.
