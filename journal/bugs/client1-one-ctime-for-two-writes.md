# CLIENT1, FS19, SEC8: Linux clients that wrote one file at once kept each other's old bytes

Found by the review of 7fcd523. FS19 and SEC8 are the same shortcut, met with clocks that differ.

**How it showed.** Six mounts each overwrote their own page of a 250 MiB file, and closed it. In 17 of 50 trials one of them then read
the others' old pages, and could write them back over acked data. With two clocks 80 ms apart, an acked overwrite moved neither the times nor the ETag.

**Cause.** The second step of `FS.Write` left the inode alone if its mtime was later than the write's chunks, by the clock. So one ctime stood for several
writes. The first writer's reply said that nothing else had happened. The others' had no attributes from before, which Linux takes to mean the same.

**Fix.** Every write moves the times itself, and its reply has the attributes from just before that. So has the reply to a write that yields to a truncate. No clocks are compared.

**Tests.** `TestWritersOfOneFileSeeEachOthersBytesOnceTheyOpenItAgain`, `TestAWriteThatYieldsToATruncateTellsItsClientOfThat` and
`TestAnOverwriteMovesTheTimesThatAFasterClockHasSet`, in `internal/fs`. With Linux's own client, the six mounts were stale in 0 of 50 trials.

**Cost.** The writers of one large file now all change its inode. A front-end's writes share a CAS there, and they had to stamp it anyway.
These are overwrites of 4 KiB a second in virtual time, one run each, from `go test ./test/crowd -v -run OverwritesOneFile -turns 4 -frontends F -writers W`:

| Writers | Front-ends | Before | After |
|---|---|---|---|
| 400 | 16 | 1,110 | 991 |
| 400 | 80 | 532 | 374 |
| 2,000 | 80 | 2,229 | 1,692 |

All of them finish. On real processes [the price was higher](../runs/price-of-the-fixes.md). No format has changed.
