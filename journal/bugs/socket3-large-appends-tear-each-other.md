# SOCKET3: with no fault, large appends from several native mounts tore each other, and got EIO. It was a gap in the fix of LIMIT9

**Found by** the tester of the clients. Of 36 records of 20 MB from 12 mounts, 26 were torn.

**Cause.** A mount took an append's wait for [its file's turn](limit9-large-append-is-torn.md) for a sign of a slow front-end, and sent its next part to another. Nothing keeps parts together across front-ends.

**Fix.** The time of an append no longer counts against its front-end. And appends stay with their file's front-end even while that is avoided, since each mount judges for itself.

**Price.** A front-end that is slow, but is not given up, sets the pace of appends to its share of the files. [That was narrowed](fender1-appends-stay-with-a-slow-front-end.md).

**Tests.** `TestAnAppendThatWaitsForItsTurnMakesNoFrontendSlow` and `TestOnlyPartsOfAppendsStayWithAFrontendThatIsAvoided`, in `internal/mount/pool`.
The tester's script tore records in 4 runs of 4 for its author. On other cores it did in 1 of 7 without the fix, and all 7 logged a slow front-end. With the fix, none of 8 runs tore a record.

**Left.** Mounts that reach different sets of front-ends, as in a failover, can still tear a record, with EIO. So can one that takes over 2 s between two parts.
