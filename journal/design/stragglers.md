# No stripe waits for another's slowest link

2027-01-08. In use, but a stripe now straggles [at twice its median strip's time](the-ramp.md), and new stripes [skip the late links](columns.md).

A front-end paces its writes by its quickest links. A stripe that is left with only slow ones is a *straggler*, and stops counting as in flight. Its writes are still acked only when every strip is durable.

## The problem

At 22+2 over 24 enclosures, every stripe needs every link. [The gate](overload.md) holds 0.4 s of writes, which was about two stripes. So all links ran at the pace of whichever was slowest at the moment.
With half of them at 40% and half at 160%, drawn again every 0.5 s, a checkpoint got 41% of their sum. [Rests](placement-by-load.md) take seconds to begin, and leave out only one enclosure in eight.

**The roofline is not 100%.** While every link must carry the same bytes, the checkpoint ends when the unluckiest has. A fluid model of this run, with no limit on depth and no small files, gave 72%.

## The options

These were run on four busy cores, at a quarter of the size: 4 front-ends, 100 writers and links of 7.5 MB/s. Each figure is one run. All have [the mark](priority.md).

| | Share of uneven links | Of steady ones | Bytes stored for each one written |
|---|---|---|---|
| As it was | 43% | 79% | 1.11 |
| A deeper gate: 2 s, and at least 48 MiB | 60% | | 1.10 |
| Stragglers, by the quickest quarter of the strips | 61% | 80% | 1.10 |
| **Stragglers, by the quickest eighth** | 62% | 84% | 1.10 |
| ...again, on three draws of the links | 59%, 50%, 52% | 85% | 1.11 |
| ...and narrower stripes, on the same draws | 57%, 59%, 59% | | 1.52, 1.47, 1.57 |
| ...narrowed after 0.25 s, not 0.5 | 64% | 70% | 1.85; 1.68 on steady links |

- **A deeper gate** works, but is as deep when all links are slow. Every write then takes 2 s, which is what brought clients' time-outs in an overload.
- **Stragglers** give the same depth only while some links are idle. The gate grows by their bytes, to at most six times its size, and within `--memory`. It needs no new format, and no space.
- **Narrower stripes** ([the patch](stragglers-empty-strips.patch)) leave empty the data strips of the links that are far behind. An empty strip is padding, whose zeros do not cross the network, so the format stays.
  That gained 5 points on average, for 37% more space and wear, and the cleaner must later copy whatever outlives it. Parity cannot be left out, so most stripes still wait for one slow link.
  And on steady links chance backlogs set it off, which cost both space and rate. The model had promised 6 to 10 points for 25 to 45%.
- **Spare strips** were not built. To ack without the slow half of the links, a stripe would be 10+14, which takes 2.4 times its data.

The first trial of narrower stripes gave 30 to 41%. The enclosures did not yet accept the form of write that leaves out zeros, so all the padding was sent. A count of the bytes sent showed that.

## Taller stripes

A stripe went as soon as its strips had 256 KiB, however many were ahead of it. While two are at work, the next now waits until it has half their bytes.
With 25 writers on one front-end, the cluster's CPU-seconds for a GB went from 3.17 and 3.08 to 2.86 and 2.74.
Treating overlapping synchronous writes as [a burst](unstable-writes.md) was tried too. It saved no reads of strips afterwards, 4,827 against 4,597, and was dropped.

## What it costs

- **A link that stays slow now costs a short checkpoint more.** It is given a long backlog before it is rested, and the checkpoint ends with that. With two links at half speed, `scripts/uneven.sh link` gave 60% and 57%
  of what was left, against 79% for b52cb85, and 74% with a gate that does not grow. Behind a switch it was 53% of the whole, or 65% with the mark ignored, against 67%.
  Resting a link at its second late stripe, if that took 0.5 s, gave 75%, 73% and 49%, and 69% behind the switch, but 76% on steady links. The cores were too busy to judge it, so it is not in.
- If an enclosure dies, up to six times as many stripes are in flight, and must be written again.
- A front-end that is short of CPU sees most stripes straggle, and so deepens its pipeline for no gain. With 12 front-ends on four busy cores, stalls were 3.10, 2.84 and 2.23 s, against 2.37, 2.58 and 2.53 with a gate that does not grow.
- `--memory` still defaults to 512 MiB, which at 2.5 GB/s covers a pause of 40 ms. On loopback, where nothing pauses, four times that gained nothing.

[A later table](../runs/figures-of-earlier-builds.md#full-and-uneven-links) has the figures at the whole size.
