# LOSTWRITE1: two drives silently lose the same write of a page

**Found by** the model of [lookups from one copy](../design/one-copy-lookups.md). It is [fixed](#the-fix).

**How it shows.** Two running drives ack an update of a page, and then show the old page again, with no restart and no error. Only two drives are at fault, so promises 1 and 2 should hold.

- A reader takes the third copy for an unfinished update, and returns the old page. That lasts until a scrub, or a writer that reads first, completes the newer one.
- A writer whose hint is the old page swaps the two drives to a version of its own. That looks like a fork, its version can win, and the acked update is lost for good.

One such drive does no harm. Nor do two that lose a write in a restart, since those are then suspect.

**Test.** `internal/cell`: `AnAckedUpdateSurvivesTwoDrivesThatLoseItSilently`. It runs [the model check](../design/cell-model.md) on `quiet:u:L,L:0:5` and `quiet:u,u:L@.,L@.:0:3`, and makes sure that both fail on drives with no memory.
The marked test had `quiet:u,u:L,L:0:3`, where writes are also lost in mid-call. That passes too, but after 4,961,109 states and 81 s, so it is among those of `-deep`.
Also `AStaleWriterCannotUndoAnUpdateThatTwoDrivesHaveLost`, and in `internal/enclosure`, `AVersionThatTheDiskHasLostReadsAsABadSector`.

## What was tried

[A reader finishes every update that it meets](lostwrite1-readers-finish-updates.patch), and passes none. That ends the first case: `quiet:u:L,L:0:5` and `quiet:u,r:L,L:0:5` pass. **The second still fails.**

The figures are from `test/crowd`, in virtual time. The first three rows have 2,000 writers, and are one run each. The others are `LatencyOf` with `-frontends 20 -span 1500ms`, on seeds 1 and 2.

| A second | As it is | With the patch |
|---|---|---|
| Overwrites of one file | 5,601, at 17.4 messages each | **3,049, at 39.8** |
| Touches of one inode | 633, at 91.6 | 692, at 105.7 |
| Small files in a new directory | 2,618, at 52.2 | 2,596, at 46.9 |
| PUTs, with long round trips | 9,146; 9,188 | 8,968; 8,855 |
| Files in one directory | 8,162; 8,273 | 8,044; 8,219 |
| Files in a directory each | 9,037; 9,390 | 8,105; 9,133 |

Most storms lose under a tenth, but one on a single page loses nearly half. The patch was left out, since it pays that and leaves the worse case.
A reader that looks again first was not built: it would do no more for the second case.

## Why no rule for forks can mend it

This is an argument, and was not modelled. Two drives hold *x*, and the third holds its rival *y*.
Either *x* was acked, and the third drive lost it and then took *y*. Or *y* was acked, and the two lost it and then took *x*. The bytes are the same, and the right answers are opposite.

| Option | |
|---|---|
| Swap the three members strictly one after another, and believe the last | Every update would take three trips and three syncs in series, where it takes one or two |
| An enclosure remembers a checksum of each header that it has written, and reports a copy that differs as rotten | **Chosen.** It changes no protocol, but takes eight bytes of memory for each page, and an enclosure knows nothing of pages today. It is rule 6 of [that design](../design/one-copy-lookups.md#the-design) |

## The fix

`internal/fabric/versions`. A drive keeps a checksum of the 24 bytes at the start of each page that a CAS has compared and replaced. Bytes that differ are shown as 0xff, like a bad sector, which cells already mend.

| How the drive knows a header | |
|---|---|
| A flag in the request | The request's header is full, and the swaps of older front-ends would go unremembered |
| **By the comparison's length and place** | Chosen. It needs no feature, and protects a page as soon as its enclosures have been upgraded |

| What it does on a difference | |
|---|---|
| Restart the drive | That would forget every other checksum |
| Keep whole headers, and show the right one | 24 bytes a page, and rot of the header on the disk would be hidden until a restart |
| **Show a bad sector** | Chosen. The drive is then doubted and verified, as for any rot |

The checksum is not a CRC: a header ends in its own, so all of a page's versions would have the same one.

A restart forgets the checksums. It also begins a new configuration, in which a reader takes the newest copy, and no hint is the base of a swap: `quiet:uu:L,L,SP:0:6` passes.
