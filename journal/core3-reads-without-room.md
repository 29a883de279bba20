# CORE3, OPS2, DATA3: with a drive's host full, a restart or one lost drive stopped all reads

**How it showed.** One host's disk was full, and an enclosure was restarted. Afterwards no reader got an answer, for good. The review of 7fcd523 found it three times.

**Cause.** Heirs were put on the full drive, and a read must first copy its page to every member. Nothing ever replaced such an heir, and its group kept the rebuild of others from being reported.

**Fix.**
- An heir goes to a drive whose host has room, if there is any. One that runs out of room is replaced, or is dropped if the group can do without it (`cluster/absent.go`).
- A read does without a member that has no room for the page. It reissues the page on the others, so that it outranks whatever is away (`cell/cramped.go`).
- A group for which no drive has a slab goes on with fewer members, and serves only reads. Nothing is ever acked with fewer than three copies.
- A rebuild that finds no room gives way to the other groups, and is tried again after 10 s.

One thing cannot be had with two drives. If a read returns a version that was never acked, and both drives then fail before there is room for a third copy, that version is gone.
The reader cannot tell it from an acked one, and so must return it.

**Tests.** `test/restart`: `AFullHostDoesNotStopReads` and `FilesCanBeReadWhenNoSlabIsFree`. [The model check](cell-model.md#with-the-real-policy) has full hosts and a lack of slabs among its faults.

**Cost.** A read of a page that lacks room takes five round trips, by count. Metadata is not moved to a drive whose host is full, so a drain waits for room.
Replacing an heir, and going on without one, need the feature `absent-members`.
