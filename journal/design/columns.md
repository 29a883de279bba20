# Each stripe chooses its columns

2027-01-10. In use, with the feature `columns`.

A stripe skips the enclosures that have a backlog, and is coded k+2 over the rest. So no write waits for the slowest enclosure.
`internal/stripe/columns.go` has the format, `backlog.go` the choice, and `straggler.go` the depth of the pipeline.

## The problem

The review of 25d8cf4e ran the main job on 128 machines. A checkpoint stalled for 16 to 58 s, where a bare relay needs 8, and the machines were half to two thirds idle.
At 22+2 over 24 enclosures every stripe has a strip in each. When one enclosure's round trip rose to 51 ms, all 24 ran at its 50 MB/s for ten seconds, where they can take 300.

*Ragged links* show the same on one machine. Three of 24 links of 30 MB/s run at a quarter and five at 60%, and one of each kind changes places every 3 s. The roofline is their sum, less 2 in 24 for parity.
25d8cf4e got 21, 23 and 30% of that. [Rests](placement-by-load.md) were meant to cure it. With no rests, no judge and no upkeep, it got 27% each time.

## The designs

| From that review | Ragged, three seeds | On 128 machines: 90% of the writers had ended | Needs |
|---|---|---|---|
| 25d8cf4e | 21, 23, 30% | 42 s | |
| A gate that always stretches | 28, 26, 29% | | |
| Columns alone | 48, 46, 42% | | |
| **Columns, and that gate** | 75, 79, 76% | 11.3 s; 11.8 | A mask for each stripe |
| Stand-ins | 86, 83, 82% | 14.7 s; 15.0 | A place for each strip and row |

**Stand-ins lost.** A strip waits in the front-end until a link has credit, and an idle link may take a late link's strip to a spare zone. The stripe stays 22+2, and leaves no hole.
They were seven points quicker on shaped links, and no quicker on machines. But they need a second allocator, and a mover that takes a quarter of the strips home while it races with rebuilds.
Their list is known only when the last strip is bound, which may cost a trip. Below 13 enclosures each has two strips already, so they gain nothing. Until the strips were home, a restore got 55 to 68% of uneven links, against 71%.
[The patch](columns-stand-ins.patch) applies to 25d8cf4e, and `SHOAL_TRY=late` turns them on. It loses data, since upkeep cannot see them. Its other switches are other prototypes, whose lines are mixed with these.

[Empty strips](stragglers.md) were an earlier attempt that kept the format. Parity could not be left out, so most stripes still waited for a slow link.

## The format

The mask is in every Ref and back-reference. A Ref's version is in bits of its third field that were always zero, so one without a mask has the bytes that it always had. With one it is 2 to 6 bytes longer.

| Rule | Without it |
|---|---|
| Checksums are seeded with the mask, and with the strip's number in the segment | A mender that is wrong about a mask decodes 21+2 as 22+2, and seals garbage as sound |
| A mask is never inferred from blocks | A zeroed block passes for a hole, and a hole in the last row for an old disk |
| No strip of an open segment is marked as verified or moved | A paused owner's back-reference arrives after the mender has passed its rows. The owner acks them, a strip short |

Seals and grids are made only from a value of the type `columns`, so no reader or mender can forget the mask. Upkeep works in *bands* of rows with one mask, which it takes from the back-references.
A segment's record says whether it can have masks. So one without holes is rebuilt without reading those, and upkeep's own segments keep the old format. Margins still count whole strips, which errs on the safe side.

The third rule makes a rebuild wait until the segment is closed. Its owner closes it within a second of seeing the trouble, and within five if an upload has unpublished blocks there. A dead owner is evicted first.

## The choice

A front-end knows only its own strips. **Equal links look very unequal to it.** On steady links with no skipping, the strips of one stripe took from 30 to 700 ms, and the last link was another each second.
Slow links need a tight bound, since a backlog of 0.3 s takes 1.2 s at a quarter of the speed. No one bound serves both.

These are single runs, with 8 front-ends and the mark ignored. *Holes* are for each byte written. The first rows ran before the judge had been calmed.

| Rule | Steady: share; holes | Ragged, seed 1: share; holes |
|---|---|---|
| Skip nothing, with no stretch | 83%; 0 | 17%; 0 |
| Skip a link whose estimated wait is 100 ms over the median; write a stripe again when its link has stored nothing for 0.4 s | 75%; 17% | 30 to 35%; 52 to 58% |
| ...300 ms over | 86%; 6% | 63%; 33% |
| ...600 ms over | 83%; 2% | 24%; 74% |
| 100 ms over, and nothing written again | | 82%; 33% |
| From 500 ms down to 100, as the link is skipped more often | 81%; 5% | 81%; 28% |
| ...with no stretch of the gate | 77%; 2% | 58%; 27% |
| ...and only after a strip that was 200 ms late, not 100 | 79%; 2% | 78%; 24% |

**Writing overdue stripes again did the most harm.** A link at a quarter of its speed often stores nothing for one front-end in 0.4 s. The copies filled the quick links, whose queues made more stripes overdue.
Now a link is stuck only if it has taken 0.5 s more than four times its own pace allows. And no stripe goes again until its last strips have taken four times as long again as its median one.

A stripe also went again if its front-end had nothing else to do, in order to shorten the tail. That was wrong, since the links are full of other front-ends' strips, and it has gone.
With it, 32 front-ends wrote 80 to 170 stripes twice in one checkpoint, and 80 on one machine lost 14 and 30% of their rate.

**A crowd needs two more rules.** In virtual time, 80 front-ends had three writers each. One strip from each was 1.3 s of work for a slow link. The links at 60% held every stripe for 0.3 s, while the quick ones were idle.

| 80 front-ends, ragged, after the first 5 s | Share |
|---|---|
| The rule above | 68% |
| The slack is at most four times the median wait | 89% |
| ...and an idle link's estimate falls four times as slowly | 91%; 89, 69, 93% in later runs |

With 8 front-ends on shaped links, those two rules gained nothing: 80, 74 and 78% without them. They also raised steady links' holes to 5%, and to 11% with 32 front-ends, because one skip made a link suspect.
Now that takes two, and the slack may be eight times the median wait. The 80 front-ends then got 76, 82, 91, 93 and 92%, and 98 to 100% of steady links with at most 1.3% of holes.

## What it gains

    test/shaped/run.py --link 30 --ragged --seed 1 --ignore-mark --frontends 8 --drives 3 --drive-size 1GiB SHOAL -- --rounds 1 --writers 200 \
        --size 3GiB --small-files 8 --sample-rate 100 --stream-rate 8MiB --files 500 --shards 4 --shard-size 16MiB --interval 1s

Each figure is one run on 16 quiet cores. They were taken while stripes still went again for want of other work, which 1 to 10 did with 8 front-ends.
Without that, the first row was 70, 77 and 77% on seven busy cores, where such runs had given 69 to 82%.

| Links, with the mark ignored | Share | Holes | Samples' p99 while saving, s |
|---|---|---|---|
| Ragged, NFS, three seeds | 85, 82, 82% | 24% | 1.5, 0.4, 0.7 |
| ...S3 | 77, 78, 78% | 24% | 0.9, 0.7, 0.6 |
| ...25 mounts | 67, 67, 68% | 23% | 4.9, 4.8, 4.7 |
| ...4 mounts, with earlier bounds | 48, 47, 43% | | 6.6, 6.3, 6.9 |
| ...NFS, with the mark honoured | 83% | 23% | 0.1 |
| ...16 front-ends; 32, with earlier bounds | 71%; 64% | 25%; 32% | 2.2; 6.9 |
| ...links of 10 MB/s | 50% | 31% | 3.9 |
| Steady; with the mark honoured | 89%; 91% | 1.3%; 0.7% | 0.3; 0.1 |
| ...16 front-ends; 32 | 87%; 89% | 2.6%; 7.1% | 0.8; 2.9 |

Ragged links were 90 to 100% busy until the last second. The rest goes to the parity of narrower stripes, to metadata, and to the small files at the end.
Four mounts get only 63% of steady links. Each has 50 writers, whose small files go into one directory, and took the last 6 s of a ragged run. Without those it got 64%.

**More front-ends make longer queues.** Each one's gate admits at least 16 MiB, which for 32 of them is a second of these links. Where the mark is ignored, samples wait behind that. With it honoured, their p99 was 0.6 s.
With links of 10 MB/s no client sent a request again in that run. In four earlier ones, 0 to 3 did, during the save or the restore.

## What it costs

These have no shaping, and 32 cores. The two took turns.

| MB/s of three checkpoints | With columns | Skipping nothing, with no stretch |
|---|---|---|
| 80 front-ends over 24 enclosures, 2,000 writers, 4 GiB | 1,724; 1,760; 1,983 | 1,780; 1,789; 1,761 |
| ...the worst stall, s | 2.71; 3.12; 2.59 | 3.01; 2.79; 2.67 |
| ...holes | 16%; 7%; 13% | none |
| One stream | 635; 573 | 584; 682 |
| 3 front-ends over 4 enclosures, which left no holes | 3,098; 3,080 | 2,383; 3,084 |

Processes that are short of CPU look slow in turn, so there the holes buy nothing.

## One fault

Four front-ends saved 640 MiB three times over 24 enclosures, on seven busy cores. The fault struck 0.3 s into the third. Each is one run, with [hung drives going silent](hung-drives.md), and no client sent a request again.

| Fault | The two stalls before, s | With it |
|---|---|---|
| A server is killed; frozen | 1.12, 1.15; 0.99, 0.96 | 0.87; 0.98 |
| An enclosure is killed | 0.98, 1.26 | 1.84 |
| ...frozen | 1.16, 1.48 | 2.19 |
| Two drives are lost | 0.93, 1.18 | 1.62 |
| A drive hangs | 1.39, 1.16 | 1.55 |

A frozen enclosure still stops all acks for a second, probably because metadata and claims wait for it until the map has it as silent.

## What has gone

Rests, and the segments that were set aside for them. So has the condition that the gate [stretch only behind a switch that honours the mark](when-to-stretch.md), since the slow links' backlog is now bounded. 25d8cf4e has the code of both.

- **Stragglers stay,** as the deep gate: without the stretch, ragged links gave 58% against 81%, though that run also wrote 91 stripes twice. With 32 front-ends it gains nothing. They now go by the same lateness as the choice. With the feature off, or no room for holes, the gate does not stretch.
- **[Steering round a slow drive](slow-drives.md) stays.** Three copies in the buffer cannot skip one, nor can upkeep's stripes, and reads need to know what to decode around.
- **Evening out needs nothing.** A hole lies in a zone that the segment has taken, so all enclosures fill alike. Rests left zones free, which had to be filled later.
- **LOG11 stays,** while LOG12 and LOG23 ended with [the calmer judge](slow-enclosures.md). LOG11 is about the map's witnesses, and three enclosures have no column to spare.

## Space

Holes come with checkpoints, and most of those are deleted within the hour. So the cleaner judges a segment as if its holes were not there. Otherwise a checkpoint would be worth about 0.8, which is where cleaning begins.
A segment with over 3% of holes is repacked in a lull once it is an hour old, and at once from 87.5% full. The cap on a stripe's holes falls from 75% full to nothing at that point.
A test fills a cluster that skips a third of its data strips for as long as it may. It takes as much as one that skips nothing, to within 3%.

Skipping one enclosure of four costs half as much space again. So with fewer than eight, only one that is stuck is skipped.

## What a tester found

Somebody who had not written this tried to break it, and lost no data. There were three finds.

- **A late mask was taken for rot.** A repair of an open segment read a stripe under no mask, its owner then acked it, and every drive of the segment was blamed. A flaw now counts only under the mask that it was read with.
- **A dead owner's segment waited for a whole round of cleaning** to be adopted, and so rebuilt. Beside a slowed cleaner it had no parity for 8 minutes of virtual time, against under 5 s without columns. Rebuilding now adopts it.
- **Holes have no room on a full host.** That is open, as a part of [ROOM1](../bugs/room1-full-hosts-never-clean.md).

On 12 enclosures that stopped at random, pairs of drives were emptied, rotted and put back. Meanwhile owners were paused and killed, everything was killed, or an enclosure was lost. None of 67,901 operations was wrong.
A cluster with stopping enclosures took 1,097 MiB, and a calm one 1,107. A build that skipped, and wrote stripes again, at random passed the audit of drives and of heirs, and an upgrade from 25d8cf4e.
The final code passed 10,000 new seeds of the simulation, from 52,000,000. Earlier, two seeds had found cleaning dividing by zero while no segment could be made.
Not tried with masks were power cuts that lose unsynced writes, growing, and native mounts beyond that audit. The first two were [tried later](restores.md#an-independent-check).

## Restores

[Flat stripes](restores.md) came later. Columns alone did not cure them. Ragged links give 41, 26 and 33%, where 25d8cf4e got 20, 19 and 16%. That gain is the calmer judge's.

Reading the quickest k of k+2 would leave out the slowest links, but only for a reader that wants the whole stripe. A read of 1 MiB lies on about four strips, and decoding one of those fetches twenty.
With 15% to spare, under 1% of the bytes could be decoded. So the readers of one stripe must share it, which needs them to come through one front-end at one time, and a cache of hundreds of megabytes. That was not built.

Decoding single reads would gain nothing on ragged links, since going round one slow link needs another. It would help where only one enclosure is slow, but 15% more fetched takes only a fifth of its load away.

A wrong guess was that the turns of long reads are the limit. Letting a turn lapse after 60 ms, and not 500, gave 38, 25 and 34%: no change. Every reader soon has all its requests waiting at a slow link.
