# What appears only with many front-ends

*2027-01-04. A record of two series of runs, partly replaced.* We ran up to 80 front-ends on real machines, and mended what only that size showed.
The main changes were to pace connections that send thin batches, to split contended leaves early, and to limit the rate of merges.

Since then, [arenas](../design/arenas.md) have replaced the records of zones that are described here, and made a claim of space one CAS.
[Wide directories](../design/wide-directories.md) have taken over from splitting for crowded directories, and upkeep has one budget for the whole cluster.
All three are in 6c8090a.

Commits, in the order of the sections: d108758 (freeing), 8908cd5 (pacing), c806854 (crowds on one leaf), 4157b31 (merges), 21c7973 (the lookup),
abd3d67 (dead pointers), 02ef790 (slow drives) and bc3adc8 (the measurement of claims). The options that lost have no commits of their own.

Below, "20 × 6" means 20 front-ends over 6 enclosures. [The results](144-machines.md) describe the machines. Their network is slow and its speed varies, so each pair of
figures below is one run against one run, and small differences mean nothing. There were two series: the first
ended at 1508266, and [the second](#the-second-series) at bf8ef7d.

## Freeing wide segments killed front-ends

Nine of 80 front-ends panicked in the first full-size run. A decision record lists the keys that its transaction changed,
in 1,400 bytes. Upkeep freed sixteen segments in one transaction. On twelve drives their zones share a few records, but on 72 drives they
lay in about 150 records, whose keys did not fit. No smaller run could show it. Frees now take at most 96 zones, and `txn` refuses a transaction that
would not fit. The benchmark had passed all the same: its clients moved to other front-ends. Only the logs told.

## Packets ran out, not processors

The same run served 219,000 lookups/s, fewer than 20 front-ends had (274,000), with no machine more than about 60% busy. I
looked for a hot cell, but the enclosures were loaded alike, at 51,000 to 77,000 packets/s each. The counters showed 2.0
million fabric Ops a second in 1.45 million messages, and the bare network carried 1.48 million small calls. Ops share a message
only when they wait for the same connection at the same time, and among 80 × 24 connections that is rare.

Pacing a lane (one connection of the fabric) to one batch per round trip had been [tried on one machine](../design/metadata-speed.md), and cost 4% to 8%. It is
back, but only for a lane that is busy and yet sends one or two Ops at a time.

| 80 front-ends | Before (nine front-ends down) | After |
|---|---|---|
| Lookups/s | 219,000 | 494,000 |
| With 5% writes | 115,000 | 162,000 |
| Samples, MB/s | 2,656 | 3,332 |
| Creates/s in one directory | 23,500 | 24,600 |

Its cost on one machine has not been measured again.

## Crowds on one leaf

With 80 front-ends on one busy machine, one directory took 1,125 creates/s and many took 16,027. `test/crowd` shows why
in virtual time: `go test ./test/crowd -v -frontends 80`, 2,000 writers, a round trip of 1 ms, three runs each.

| | Eight creates each, in a new directory | Ops a create | A create and a first write each |
|---|---|---|---|
| Before | 1.06 to 1.13 s | 52 | 2.03 to 2.06 s |
| Zone keys reordered, longer patience and back-off | 1.18 to 1.23 s | 29 | 0.98 to 1.19 s |
| **And a contended leaf is cut early** | 0.72 to 0.82 s | 36 | 0.91 to 1.16 s |

- **The records of free zones were keyed by drive first,** so every claim of space touched every leaf that held them. They are now keyed first by
  chunk (the same range of zones on every drive), so a claim falls in one leaf.
- **Other sessions waited only 4 ms for a split,** which takes a dozen round trips, and then they all repeated its work. They now wait for as long as 16 reads take.
- **Back-off was in microseconds,** whatever the network. It now follows the time already spent.
- **A change that has lost three races splits the leaf at its key.** On 20 real front-ends, the figures with and without that were 14,100 against
  12,800 creates/s, 6,800 against 5,100 overwrites/s in one file, and a stall of 3.3 against 3.6 s. In the simulation 20
  front-ends gain nothing. Upkeep has to merge the leaves again: see below.

**Wrong guesses.** That cutting early would be the whole cure: alone, it doubled the time of the first writes, to 4.2 s,
because it scattered the zone records. That is why the zones got their new key, and why a change to several records splits no leaf early. We also thought that a
directory spreads over many leaves "within moments". But its leaves double about every 50 round trips, so a storm needs some 800 to spread,
however long one takes: 1.0 s at 1 ms and 33 s at 40 ms (`-frontends 50 -round-trip 40ms`). A contended leaf
is now [cut into many](../design/splits.md) at once.

## Merges in the way

In the metadata mix at 80 front-ends, upkeep made 6,900 merges/s of the sparse leaves that writing the corpus had left. Each
is several swaps, and spoils everybody's hints. A session now merges at most 50 leaves that hold records in 10 s. The mix went from
162,000 to 204,000 ops/s, and its lookups' p99 from 183 to 99 ms. There were still 2,800 merges/s; merges of empty leaves are not limited.

## A lookup that never ended

On four front-ends, a few reads timed out in every run, always at the same one. I suspected its network, which
retransmitted. But `shoal_txn_retries_total` rose by 1,600 a second on an idle cluster: the stale hint of a split leaf that
[the stall's journal](../design/checkpoint-stall.md) describes. A retry counter that moves while nothing else does is worth an alert.

## The second series

It followed the work on [slow drives](../design/slow-drives.md), [overload](../design/overload.md), [splits](../design/splits.md) and [swaps](../design/cells.md).
Reads and faults gained. Creates in one directory did not: what was quicker in virtual time made 17,300/s on 80 real
front-ends, against 24,600. The machines were slower too, so that does not say which change, if any, did harm.

### Dead pointers that kept coming back

At 20 × 6, a run of lookups alone had one that took 8 s, and lost 1,600 races a second, though no client wrote. Upkeep was
merging the empty leaves that a storm had left. When a search comes to a leaf that the parent node does not list, it adds a pointer to that leaf to the parent. Working from a
stale hint, it did so for leaves that had been merged away, and did it again each time that another session removed the pointer.

`go test ./test/crowd -v -run Merged -round-trip 6ms`, the slowest read in each of five or six runs:

| | Seconds |
|---|---|
| Before | 0.7 to 1.8 |
| A search steps round a frozen leaf (one that is being merged), and lets the merging session update the parent | 0.8 to 2.5 |
| A hint is checked before a pointer is added from it | 0.8 to 1.9 |
| **Both** | 0.4 to 0.6 |
| And dead pointers are dropped in the background | 0.4 to 0.7 |

On the machines the slowest lookup went from 7,995 to 197 ms, and lost races to 3 a second. My first guess, long runs of
frozen leaves, was at most half of it. Samples of the slow reader's stack showed the rest.

### Trying a slow drive too soon

Sessions went back to a slow disk after 2 s and refilled its queue, and metadata waited behind that. With 8 s, the stall at
20 × 6 went from 10.4 to 7.1 s; without a fault it is about 5.

### Claims of space queue up

In the 37 s checkpoint, as writes fell from 2.4 to 0.3 GB/s, waits for other transactions rose from 70 to 480 a second, and
aborts from 9 to 60. Hardly any claim found its zones taken. Claims and frees of zones are the only transactions of many leaves that a
checkpoint makes in number. No stacks were taken, so that they were the cause is an inference.

`go test ./internal/stripe -v -run CrowdClaims -wide` has 80 sessions claim at once, in virtual time, with a round trip of
10 ms and no fault. A claim alone takes 0.15 s. The median claim, in one or two runs, seconds:

| | Drives of 7 GiB | Of 2 TiB |
|---|---|---|
| As it is | 2.9, 3.5 | 2.2, 2.5 |
| A leaf for each chunk of zones | 3.0, 3.1 | 2.4, 2.6 |
| Leaves of segments cut beforehand | 3.3 | 2.3 |
| Contended leaves split for any change | 3.3 | 2.6 |
| Eight times the patience before an abort | 2.6, 2.9 | |
| Chunks of 8 zones, so that no sessions share one | 2.5, 2.5 | |
| The scan for free space ignores intents | 2.1, 2.3 | **0.7, 0.7** |

Five guesses failed before I sampled the stacks. Two thirds of them were in the scan that refreshes the view of free space.
It looks up the transaction of every record that has an intent, one round trip after another, and a claim leaves dozens. [What was done about it](../design/claims.md)
has not been tried on the machines.

### Seen, and not mended

- A changed page is fetched whole by every front-end that uses it.
- The scrub yields to reads and writes of data, but not to metadata. On a slow network its 32 MiB/s for each session shows.
- `shoal status` took 4.5 s while one of its seeds was silent.
