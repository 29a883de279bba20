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

## What an epoch costs on a real disk

A drive finishes its bulk writes, and syncs, before it accepts an epoch. The fear was that this would stall a checkpoint.

`slowdown -dir /var/tmp -flags '--rounds 5' none cuts none cuts` (`test/slowdown`): 4 front-ends and 8 enclosures on four cores, all 24 drives on one busy virtual disk with ext4, and checkpoints of 640 MiB from 200 writers.
From the second checkpoint on, a cut was made twice a second, which is four in each checkpoint.

| | Stalls of rounds 2 to 5, s | Mean | A cut took |
|---|---|---|---|
| No cuts | 2.20 1.73 1.39 2.20; 2.09 2.51 2.13 1.78 | 2.00 | |
| Cuts | 2.23 2.71 2.15 2.31; 2.20 2.29 1.93 2.48 | 2.29 | 41 ms at the median, and at most 108 ms, of 56 |

So one cut adds about 70 ms, or 3.5% of that stall, which is less than the rounds differ by.
