# What losing an enclosure rewrites

**The problem.** With up to 12 enclosures, every stripe has two strips in each. When one is lost, its strips fit nowhere, so all the data is written again in narrower stripes.
With eight, that is eight times what was lost. At 24 a stripe has one strip in each, and only those that were lost are rebuilt.

**The other design** leaves one enclosure's width spare, so that eight enclosures store 12+2 and not 14+2. It is [a patch](spare-width.patch) of a few lines, with the test that measured both:
100 MiB on simulated enclosures of three drives, of which one is killed for good.

| Enclosures | Full width | Data in its bytes | Rewritten, against lost | Spare width | Data in its bytes | Rewritten, against lost |
|---|---|---|---|---|---|---|
| 4 | 6+2 | 75.0% | 150.5 / 33.6 MiB = 4.5 | 4+2 | 66.7% | 37.9 / 37.8 = 1.0 |
| 8 | 14+2 | 87.5% | 117.3 / 14.8 = 7.9 | 12+2 | 85.7% | 15.2 / 15.2 = 1.0 |
| 12 | 22+2 | 91.7% | 110.7 / 9.4 = 11.8 | 20+2 | 90.9% | 10.2 / 10.2 = 1.0 |

The shares of data are computed. So the spare width costs 11% of the capacity at four enclosures, 2% at eight and 0.8% at twelve, and as much of every write's bandwidth.
By count, small arenas add to that: one of 48 zones holds three stripes of 14+2, or three of 12+2 and one of 4+2, which is 4.8% less.

| Also considered | Why not |
|---|---|
| Let a rebuilt strip be a third in its enclosure | No space is spent, and any two drives can still go. But the next enclosure that restarts stops reads |
| Treat a slow enclosure as a silent one | It would set off this rewrite after 30 s. [An avoided enclosure](slow-enclosures.md) has nothing rebuilt |

**The full width stays, for now.** Every write pays for the spare width, and the rewrite is rare, runs in the background, and does not happen at the size that Shoal is planned for.
From 8 to 12 enclosures the other design is probably the better one, since it shortens the time without redundancy several times over.
But the patch changes only placement. Capacity, and the reserves that let a full cluster clean itself, assume the full width, and would have to follow.
