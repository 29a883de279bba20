# CORE3, OPS2, DATA3: with a drive's host full, a restart or one lost drive stopped all reads

**How it showed.** One host's disk was full, and an enclosure was restarted. Afterwards no reader got an answer, for good. The review of 7fcd523 found it three times.

**Cause.** Heirs were put on the full drive, and a read must first copy its page to every member. Nothing ever replaced such an heir, and its group kept the rebuild of others from being reported.

**Fix.**
- An heir goes to a drive whose host has room, if there is any. One that runs out of room is replaced, or is dropped if the group can do without it (`cluster/absent.go`).
- A read does without a member that has no room for the page. It reissues the page on the others, so that it outranks whatever is away (`cell/cramped.go`).
- A group for which no drive has a slab goes on with fewer members, and serves only reads. Nothing is ever acked with fewer than three copies.
- A rebuild that finds no room gives way to the other groups, and is tried again after 10 s.

**No fix left to try.** One thing remains. Member C is away, no drive has room for its heir, and a read returns a version that was never acked from A and B. If both fail before C has caught up, readers get C's older version.
`internal/cell`: `WhatAReaderWasShownWithoutRoomSurvivesTwoDrives` shows that, and is marked as expected to fail. By [the promises](../docs/promises.md) C still counts, so three drives are at fault, and nothing acked is lost.
This is an argument, and none of these was built. Only one of the two reads can be changed:

- *The first read could wait, or return the older version.* But A and B hold the same bytes whether or not the writer's third swap landed and was acked. So acked data would be unreadable, or go back, after the loss of one drive.
  A note of the ack on A and B does not help, since the writer can die between the two, unless each ack waits for a second round of syncs. Even then the note may reach only the drive that is lost.
- *The first read could leave a third copy, or a trace.* That takes room for each page that is read, and there is none. The ballast is such room, and this is what happens once it has gone.
- *The second read could be refused.* C holds the same bytes whichever pages were read, so all that the map could record is that the group has served reads without room. Every page of the group would have to be refused, for good if A and B are dead.
  That gives up all its acked data, of which C has a sound copy, for a change that no client was promised.

**Tests.** `test/restart`: `AFullHostDoesNotStopReads` and `FilesCanBeReadWhenNoSlabIsFree`. [The model check](cell-model.md#with-the-real-policy) has full hosts and a lack of slabs among its faults.

**Cost.** A read of a page that lacks room takes five round trips, by count. Metadata is not moved to a drive whose host is full, so a drain waits for room.
Replacing an heir, and going on without one, need the feature `absent-members`.
