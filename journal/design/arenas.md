# Arenas: space without an allocator

*2027-01-05. In force.* An arena is the same few zones of every drive, and its bitmap shares a leaf with the records of its
segments. Arenas are dealt out among the sessions, so a claim is one CAS on a leaf that, as a rule, nobody else writes.

**Commits.** 6c8090a has the arenas, and 7d7caaa the test's limit on claims that start again. The losing allocator is at 0f42d24, and its tuning in 8a4c10a.

A *zone* is the unit in which a drive's space is allocated, and a *segment* is a set of zones on different drives. A session *claims* the zones of a segment before it writes there.
The arenas that are dealt to a session are its *share*. Large writes go to *bulk* segments, and small ones to *buffer* segments.

## The problem

At 0f42d24 each drive had bitmaps of its own. A segment has a strip on 24 drives, so a claim edited 24 to 72 records in several
leaves, and had to place intents. Before that it read all the bitmaps. With 80 front-ends the allocator had become the
coordinator that [the design](starting-design.md) forbids. On 134 machines a checkpoint of 25 GB stalled for 30 s where the network allowed 7, and the
next one failed. Stack traces showed the writers in `claim`, waiting for each other's intents. On one machine, three checkpoints
took 9.5, 11.2 and 31.2 s with 80 front-ends, and 2.2, 3.0 and 3.2 s with four.

A second fault hid behind the first. A segment was closed after three idle seconds and kept its whole zones, so with drives
of 64 GiB, 14 GB of checkpoints left 1.2 TiB in use.

## The options

| Option | What came of it |
|---|---|
| Tune the transactions: wait longer before aborting a rival, use smaller bitmaps, and split their leaves at chosen keys | [Built earlier](claims.md). It halved the time of claims in virtual time, and did not cure the real stall |
| Larger segments, so fewer claims | Drives of 64 GiB did escape the collapse, at 9 s a checkpoint. But 200 GB/s brings the same rate of claims back, and the waste grows |
| A lease on each part of the space | Not built. A dead front-end's space would have to be waited out |
| **Arenas, which a session prefers but does not own** | A rough prototype, together with [wide directories](wide-directories.md), gave checkpoints of 4.6, 6.0 and 4.6 s. Built |

A bitmap used to cover all the zones of one drive. It now covers one or two zones of every drive, so every zone that a
segment needs is in one record. Safety rests only on the CAS of that record. So it does no harm if sessions disagree about whose arena it is.

## What was decided on the way

- **A share is a run of adjacent arenas,** chosen by the session's rank in age among those that serve. So a session scans its share in one walk of adjacent leaves. Dealing by hash would reassign
  fewer arenas when a front-end joins. But reassigning moves no data, only the duty of upkeep.
- **Each heartbeat reports the room in its session's share.** The sum of the reports is the cluster's free space. They also tell
  a session that has filled its share from whom to borrow. They carry [the share's health](watching.md#status) too, so status need not read every arena.
- **The reserve of free space is divided among the arenas,** so it does not grow with the number of sessions. A claim's CAS leaves its arena's part of the reserve free.
  But cleaning uses the reserve in one place and frees space in another, so a claim also consults the reports. After claiming, it reads the arenas to see that two segments are still free,
  and otherwise gives back what it took. A rebuild does the same for each zone that it takes.
- **A session can take further series of segment numbers.** There are 23 bits for those numbers. A session used to end when it had used half of them, which dropped its
  clients. It now takes another series, in the background, from the map's counter of sessions. So a segment's ID no longer shows its owner, and its record has to.
  Handing the clients over to a new session would have broken the rule that no connection outlives its session. A wider ID would not fit in a zone's generation word.
- **The bulk segment stays open between checkpoints,** and the next one is claimed in advance. So an idle session holds at most two.
  It closes one early if its data has been deleted, or if another session cannot find space.
- **Cleaning starts when a share's closed segments are less than 80% live,** which bounds the space in use at 1.25 times the data. It now [waits for a lull](when-to-clean.md).
  When only one sparse segment is left in a share, its live data is copied into the session's open segment.
- **A small write that finds no buffer segment open goes in a bulk stripe.** Eighty sessions hold half of a small buffer just by having
  segments open, and a checkpoint fills the rest. Over a thousand of a checkpoint's 16,000 small writes used to wait for a claim that then failed.

## Wrong guesses

- *"A minimum of free space in each share, and the sum of the reports, will keep the reserve."* Sixteen sessions that filled a cluster left no zone of a
  reserve of 36, so cleaning had nowhere to copy to (`TestACrowdLeavesTheReserveAlone`). Each had decided from a view of free space that was a moment old.
- *"A rebuild takes one zone at a time, so its view will do."* Four sessions that each saw one segment to spare took all three that there
  were (`TestRacingRebuildsLeaveTheReserve`).
- *"A session that reports room has it on enough drives for a full stripe."* On drives of unequal size, cleaning then copied narrow segments into narrow
  segments for ever (`TestCleaningRestsOnDrivesOfUnequalSize`). A report now gives the widest segment that its share could make.
- *"It is soon enough to claim the next segment when half of the last is left."* Claiming zones and setting their generation words takes four round trips. Under a checkpoint
  25 writers fill half a segment sooner than that, and `shoal_stripe_claim_waits_total` showed it. The next is now claimed as soon as the last is begun.
- *"A scrub that rests after each segment keeps to its budget."* On average it does. But 80 sessions then all read their first segment within
  the same 20 s: 780 MB during one checkpoint of 3 s. A scrub now rests before it reads, and none then ran during that checkpoint.
- *"A claim is over too soon for a drive to start lagging during it."* The claim may be waiting behind that very drive.
  `TestRecalledWritesDoNotReachTheDisk` failed one time in five until a new segment was checked against the list of slow drives before its first stripe.

## Upkeep has a budget for the cluster

Scrub, sweep and merges were paced for each session, so 80 front-ends did twenty times the upkeep of four. During the stalled
checkpoint the scrub read more than the clients wrote. The scrub gave way only to clients' calls that *began* while it worked, and clients that are stuck
begin none. Each task now has a rate for the whole cluster, which is divided among the sessions, and `pace.Foreground` counts calls
that are *waiting*.

## Would CI notice the old allocator?

We ran the training cycle, in virtual time, on two copies of the code in which the allocator was made worse again. The counts are for each file written.

| Allocator | Lost races | Writes that waited for a claim | Claims that started again |
|---|---|---|---|
| As it is | 0.64 | 0 | 0.02 |
| Every session claims in the lowest arena with room, and reads them all | 0.93 | 0 | **0.37** |
| The same, and claims only once a write needs space, as at 0f42d24 | **1.28** | **0.40** | **1.05** |
| The test's limits | 1.2 | 0 | 0.1 |

The last column is new. Without it the second allocator passed. The segment that is claimed in advance hid the queue, because the test's checkpoints are too small to use one up.
