# What a restart costs

2027-01-05. In force.

A drive that restarts shows by its own epoch how recent it is, and the cluster verifies only what was written from that epoch on.
A drive that cannot show it is verified as a whole, as every drive used to be.

## The problem

A restarted drive may be an old copy, so all that it held was read again, even after SIGTERM. At the planned size that is over four
hours for each enclosure, by arithmetic, and the cluster has no margin meanwhile. Adding a drive needs a restart, and an upgrade needs 24.

## Who can witness that a drive is current?

| Option | |
|---|---|
| A flag for a clean stop | A copy of a cleanly stopped drive has it too. And it does nothing for a power cut |
| The enclosure's other drives | They can all be restored together, as from one snapshot of the machine |
| The host's times and inode numbers | A snapshot of the block device keeps them |
| A count of writes that the front-ends remember | A power cut takes them too |
| A digest of each slab, compared among members | The drive would have to compute it. And after a power cut under load they always differ, without saying where |
| A time, written to each drive every few seconds | Safety would rest on clocks, and a paused front-end's write can land long after the time that it bears |
| **The epoch** (chosen) | It is there already, it is durable, and it is a fence: no write of an earlier epoch lands after it |

These were argued, not built. Nothing outside a drive knows of its very last writes, so no proof can cover them. Some verifying is
left in any design, and the question is how to find what to verify.

## The argument

**1. A drive that opens with epoch E has every write that it acked under an earlier one.** The epoch goes through the log behind those
writes, so this holds for any copy of the whole drive, and for a log that rot has cut short. It would not hold for a recent log beside an old
`shoal.fast` or `shoal.bulk`. So their labels tie them to the log. A drive opens with epoch 0 if they do not fit, if a label is damaged,
if it has failed or been written to while it ran, or if a file has been written to since a clean stop. See `enclosure/continuity.go`.

**2. E counts only if it is at least the epoch that recorded the drive's last incarnation.** Otherwise the copy may be from a line of history that an
earlier rollback has left, and lack repairs. An old copy cannot gain an epoch before the map has seen the one that it came with, because
an Op must name the new incarnation to raise it. See `cluster/plan_restart.go`.

**3. What was written from E on is known without the drive.**
- A closed segment's record has an epoch no earlier than its last write, a mender's included. An open segment always counts as recent.
- Each member of a group keeps four bytes for each cell, the epoch of its last write there. A page's first write in an epoch sets them, in the
  same Op. The marks of all members are read, so one that is not at fault is enough. See `cell/recent.go`.

**4. Until that has been verified, nothing has changed.** The member is Suspect in a new configuration, the strips count as unverified, a witness
is rewritten by the epoch that records its restart, and status says degraded. A bad block among the recent ones is [rot](rot.md), and makes the whole drive suspect.

**5. Little is recent.** A front-end begins a new epoch ten seconds after it has written 8 MiB in the current one. So an idle cluster begins none,
and a checkpoint that is over in ten seconds meets none.

## A member that was replaced returns

All that did little for the restart of one enclosure. It is silent for over a second, so its members are replaced, and to fill an heir
takes a copy of every cell. Now a member whose drive is back before its heir is full returns as a fourth, catches up by the marks, and the heir
leaves. The groups that were rebuilt meanwhile are bounded by the length of the outage.

[The map's entry](map.md) had rejected taking a member back, since it can bring a CAS that was never acked. Since then, [settling a page](old-disks-and-zeros.md)
has come to outrank whatever is away, so no reader and no cleaner can be contradicted.
My first sketch made the returning member Suspect. On paper that lost a group: a group of four drops a silent member without remembering it.
So it counts as Wiped, and the return is undone as soon as anything happens to any drive of the group.

## What I got wrong on paper first

- **Marks alone are not enough.** A version of epoch 5 reaches two members, and a reader completes it on the third in epoch 9. Roll that one
  back to 8, and no mark is left to say so. Marking all members first would cost every completion a round trip. Instead a page records its epoch,
  and a version of an earlier one is reissued, not copied. That took eight bytes from the receipts, which now remember 92 writers.
- **The wipe of a slab raised the epoch** of a drive whose restart was only being proposed. Had the proposal failed, an old copy would have passed for current.
- **A verification is a write.** A copy from the middle of a repair lacks the rest of it, so a mender records the epoch in which it ended, not the one in which it began.
- **The map must forget a restart.** It has room for one range of epochs for each drive, and ranges that are merged grow for ever. Advancing every
  segment's record would cost a write for each. So one front-end reads the records, and clears the range when no strip on that drive is in doubt. Status does not wait for that.

## Figures

In virtual time (`go test -v ./test/restart`), with drives that read 50 MiB/s, and 16 MiB and 1,000 files written lately. The enclosure is back before any heir has begun to be filled.

| Until two drives can be lost again | 16 MiB and 1,000 files stored before | Ten times that |
|---|---|---|
| One enclosure | 0.05 s; 8.8 MiB read | 0.10 s; 8.6 MiB |
| A power cut | 1.9 s; 58 MiB | 1.9 s; 57 MiB |

On real processes (`scripts/restart.sh`), with four enclosures in memory. These are two runs each, new and old in turn, on a machine whose load average was between 80 and 200.
At these sizes memory is read so fast that the times say little. The bytes say more, though they include the scrub, which reads about 100 MiB a second throughout.

| Seconds until status says healthy | Before: 250 MiB, 25,000 files | Ten times that | Now: 250 MiB, 25,000 files | Ten times that |
|---|---|---|---|---|
| One enclosure stopped | 1.3, 1.8 | 3.3, 1.7 | 2.0, 1.3 | 1.8, 1.7 |
| One killed | 1.9, 1.7 | 5.2, 1.7 | 1.8, 1.1 | 3.3, 2.0 |
| Everything killed | 12.3, 3.2 | 13.3, 4.2 | 4.2, 3.9 | 4.2, 3.5 |

| MiB of strips read | | | | |
|---|---|---|---|---|
| One enclosure stopped | 105, 170 | 989, 958 | 101, 42 | 109, 241 |
| One killed | 288, 128 | 1,025, 939 | 34, 34 | 310, 74 |
| Everything killed | 1,150, 901 | 4,458, 3,936 | 466, 466 | 402, 402 |

## Tests

`TestRestartsFromOldCopies` in the [simulation](simulation.md) copies every drive again and again while epochs pass, and puts back two, or a whole
enclosure, from any time. The moment that the cluster claims to be whole, it empties the other two members of a group.

That alone was weak: with every drive believed for one epoch too many, 40 seeds of 40 passed. So it now also looks at each full member's pages. Each rule was then removed in turn:

| Removed | Seeds of 40 that fail | And |
|---|---|---|
| The drive's own epoch counts as recent | 10 | `TwoOldCopiesCatchUpByTheMarksOfTheThird` |
| Marks | 21 | the same |
| Recent strips are suspect | 7 | |
| A mender records its epoch | 1 | |
| The epoch must reach that of the last incarnation | 0 | `WhatARestartLeavesToVerify` |
| A version is copied only in its own epoch | 0 | `AVersionThatIsCompletedInALaterEpochIsRecent` |

`TestAnyMixtureOfOldFilesHasAllBeforeItsEpoch` opens a real drive from 256 mixtures of its files. The [model check](cell-model.md) now has the epoch in its pages, but no marks.

## Limits

- A restart is no longer a scrub. Bytes that another program changes after a *crash*, in data that is not recent, are as silent as rot.
- A drive that has failed or been written to notes that in its labels. If its disk takes no more writes, or the enclosure is killed first, only the running process knew.
- Two tables are still read in full: the marks, at 4 bytes for each page of 8 KiB, and the records of the segments, which the front-ends read every few seconds anyway.
- A new configuration makes the sweep reissue each page of the group once, at its usual pace. Those pages are then recent for ten seconds.
- An enclosure that is away for more than 30 s has its strips rebuilt elsewhere until it is back.
- A drive that is copied to another device without its times, after a clean stop, is verified as a whole.
