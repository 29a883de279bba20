# The first seconds of a checkpoint

2027-01-10. In use.

A stripe now [straggles](stragglers.md) once it has taken twice as long as its median strip, and not only 200 ms after that. The gate of writes so opens about half a second sooner.

## The problem

We looked for the main job's tail among the slow enclosures, since the table said "waiting for several enclosures". **That was a wrong guess.** The verdict goes by the waits of the whole save.
A trace on 128 machines showed that the last writers belong to slow front-ends, and then save eight small files in series. The table now has the tail's own waits, and says where its workers were.

The same trace showed a loss at the other end. The bare relay moved 6.3 GB/s, and Shoal nearly as much from its fourth second on.

| GB/s in each second | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Three rounds | 1.1, 0.5, 0.8 | 3.0, 2.8, 3.1 | 5.1, 4.7, 4.9 | 5.9, 5.8, 5.6 | 5.4, 5.7, 5.2 | 5.3, 5.5, 6.4 | 6.0, 6.0, 5.9 |

That is about 1.5 s, of which the creates have the first half second. Then 2,200 to 2,900 requests waited for admission.

The gate admits what was stored in the last 0.4 s, and [with 80 front-ends](queues-of-a-crowd.md) at least 4 MiB. So it grows at the rate 1/t - 1/0.4 s, where t is what a stripe takes.
With a few starved enclosures t is 0.2 to 0.35 s even at a light load, and the gate doubles only every half second. It must reach about 40 MiB.

## The options

This is virtual time. Three front-ends had a floor of 4 MiB, 25 writers each, and their share of 24 links. Round trips were 5 to 20 ms. Four enclosures had 45% of the rate, and were stopped for two thirds of the time.
Small requests passed the queue. Without that the model's claims waited behind it, which they did not on machines, and no option made a difference.

| | Share of the links in each half second, one run | Lost in the first 4 s |
|---|---|---|
| As it was | 22, 34, 53, 121% | 1.00, 0.90, 0.97 s |
| ...with no slow enclosure | 85, 91, 103, 100% | 0.13 |
| A floor of 16 MiB; of 32 | 34, 100, 85, 112% | 0.49; 0.36 |
| A stripe straggles at three times its median strip, and for its back-references too | 34, 54, 109, 104% | 0.60, 0.56, 0.69 |
| ...at twice, for its strips only | 34, 76, 131, 80% | 0.48, 0.53, 0.47 |
| **...at twice, and for its back-references too** | 34, 52, 144, 95% | 0.48, 0.45, 0.41 |

A higher floor is what made seconds of queue behind slow links. The median strip tells the two cases apart: it is quick only while most links are idle. Once it takes over 200 ms, the gate stretches later than it did.

Remembering the gate's last width was not built. It does nothing for the first checkpoint, and a front-end that last wrote alone would begin with 128 MiB.

On 128 machines the options took turns on one cluster, and the rounds were noisy. Two in which [a disk crawled](crawling-disks.md) are left out.

| Nine shards in ten had ended after, s | |
|---|---|
| As it was | 11.1, 11.0 |
| **The chosen rule** | 10.5, 10.2 |
| A floor of 16 MiB | 13.9 |
| Both | 13.3, 9.5 |

Where the CPU is the limit it cost nothing that showed. Ten front-ends on four busy cores took 6.3, 6.0 and 7.3 CPU-seconds for a GB, against 6.5, 7.2 and 7.5.

Behind ragged links it made no difference. Four front-ends saved 1.5 GiB over 24 links of 15 MB/s, and reached 78, 79 and 81% of the roofline, against 82, 74 and 79% before.
On starved cores it reached 46%, against 51%. That has not been repeated on a quiet machine.

## What stands in the way

- A slow enclosure is skipped only once a strip is 200 ms late, so the first stripes all wait for it.
- Shaped links cannot show this loss, since their round trips are short.
