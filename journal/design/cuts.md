# The cut of a snapshot

**The problem.** A snapshot must hold all that was acked before its command, and nothing that was begun after it. Front-ends do not talk to each other, and their clocks differ.
The only thing that they all obey is the map's epoch, and that reaches drives and sessions one by one.

| Option | Verdict |
|---|---|
| One epoch is the cut | Wrong. A front-end that knows it acks A, which is out. Another then commits B on drives that have not heard, and B is in |
| One epoch, and writers wait until every drive has it | Right, but one hung drive would stop all writers for a second |
| Announce, raise every drive, and then cut | Chosen. In between, a commit asks the witnesses first, which costs it a round trip |

`internal/cluster/cut.go` has the steps, and `internal/cell/final.go` the read that makes a page final for a cut. If the taker dies, any session finishes its cut after a second.

## Two holes in the first design

**A page with no room for its third copy cannot be settled.** But an ordinary read of such a page reissues it on the members that have it, and no update can begin there.
So that read is final too, and a snapshot can be read on a full cluster that has lost a drive. If its holders are then lost, [the answer is an error](../bugs/core3-reads-without-room.md).

**A silent drive cannot be raised.** A front-end that is cut off together with it could send it a swap after the instant, under an old map. That swap takes effect when the drive is taken back.

| Option | Verdict |
|---|---|
| Wait until no group has an absentee | That takes as long as a rebuild, which is hours |
| Drop a version from before the cut that Full members lack | It would drop an acked update too, if those disks had lied about a sync |
| A commit needs a map that was the latest within 3 s, and no cut is made within 4 s of a drive's falling silent | Chosen. Heartbeats renew that for free |

That is the only rule here that uses a clock. It fails if a virtual machine is paused with its clock, and wakes cut off from all but the silent enclosure. Even then, a page that a reader of the snapshot has seen does not change.

## A rest that the second epoch ran into

A session that fetches the map in vain rests for 40 ms. A cut's two epochs come a few milliseconds apart, so writers would wait out that rest. The first refusal of an epoch now ends it.
