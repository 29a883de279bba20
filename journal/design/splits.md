# Splitting a stormed leaf into many

*2027-01-04. Partly replaced.* A leaf for which many front-ends compete is split into many pieces in one step, instead of being
halved again and again. That still holds, but the split points that `fs` used to suggest (the code called them seams) have been replaced by
[boundaries that are made in advance](wide-directories.md).

Commits: 5a2de4e splits a leaf into many, and replaced the early two-way split of c806854. 4551ad4 and c19022c are the two further
changes below. The boundaries came in 6c8090a.

**The problem.** A new directory is one leaf, and a leaf takes one CAS at a time. A front-end that won the CAS split the leaf in two, so 80
front-ends needed ten generations of splits, some 800 round trips, before they stopped colliding. On 143 machines that was
2.5 s, and every checkpoint begins with it.

**How we looked.** `test/crowd` runs this storm of creates in virtual time. A split begins by *sealing* the leaf, which stops
further edits. We printed a line for each seal, split and CAS, and that trace showed what the totals had hidden.

| Seen in the trace | Change |
|---|---|
| A session sends many edits in one CAS. When one of them sealed the leaf, the 24 others were refused | No other session has seen that seal yet, so those edits are now applied in spite of it |
| The keys of the refused edits were the best guide to where to split, and were thrown away | They all contribute to one plan of the split, and the leaf is split into as many pieces as it needs |
| A contended leaf holds too few records to show where the new keys will fall | `fs` suggests the split points: the boundaries between a directory's [lanes](lanes.md), or between sessions' ranges of inode numbers. The leaf is split into sixteen pieces at once |
| A sealed leaf lay untouched for 90 ms | The split was left to "the page's last writer", but the page forgets who that was when it is [rewritten under a new version](cells.md). The split is now made by the session that has the plan |
| 32 allocations of a page ran at once, and each took 16 free cells from a ledger (the page that records which cells are free) | The split takes enough free cells before it begins |
| Every front-end split off 32 leaves for its next inodes, to make 200 files | It makes one leaf for every four inodes that are being written |

`go test ./test/crowd -v -run Creates -frontends N`: each front-end has 25 writers, and each writer makes eight files. The table gives seconds, from one run each.
The simulated network has a long tail, and runs differ by a fifth.

| | 3 front-ends | 20 | 80 |
|---|---|---|---|
| Two pieces, [swaps in two steps](cells.md) | 0.72 | 0.73 | 0.94 |
| Many pieces, first attempt | 0.40 | 0.90 | 1.37 |
| **With the last-writer and ledger fixes, and split points between sessions** | 0.33 | 0.64 | 0.67 |
| Cutting after two lost races instead of three | 0.34 | 0.55 | 0.73 |
| The same, into 32 pieces | 0.33 | 0.58 | 0.70 |
| Cutting after one lost race | 0.40 | 0.51 | 0.70 |

Splitting sooner brings no certain gain, and leaves more leaves for upkeep to merge. So a leaf is still split after three lost races.
Waiting for five made 3 real front-ends about 7% faster, which is within their noise, and 80 simulated ones a tenth slower.

Two more changes came from the same traces. A directory is now declared [busy](namespace.md#a-directorys-times) as soon as a change to its inode has lost a race,
not after 64 changes (80 front-ends: 0.58, 0.64, 0.65 s). And sessions that allocate from the same group of zones now divide those zones among themselves, instead of
picking at random. With that, a create and a first write of 64 KiB from 2,000 writers took 0.65, 0.70, 0.79 and 1.04 s, against 0.72, 0.94, 0.95 and 0.99.

**Wrong guess.** We thought that the number of generations was the whole cost. But the first many-way split was slower than the two-way one.
A split waits for the slowest of its page allocations, and whatever work it wasted was multiplied by the number of pieces.

**On real machines the gain did not show.** 80 front-ends made 17,300 creates/s in one directory and lost 13,000 races a second, at 42 KB of fabric for
each create ([scale](../runs/144-machines.md)). Each of 2,000 writers needs its leaf to stay unchanged for three round trips, and there are about as many leaves as writers.
The loser of a race must fetch the page again. That was free in virtual time, but is not on a network that is short of packets.
More leaves cannot be the whole cure: what is missing is a way for two front-ends to add different names to one page without a race.

**A longer back-off** was tried with 80 front-ends on one overloaded machine. The figures are creates/s in the first seconds of
`shoal bench creates --connections 4000 --kinds rank --spreads one --duration 4s --keep`. Neither form was kept.

- Backing off for at most 400 ms, instead of 50, gave 2,080 and 2,390 against 830 and 840.
- A limit that follows the time which an attempt takes gave 1,710, 520 and 2,690 against 1,350, 1,270 and 630. With 3 front-ends
  it was slower in all three pairs of runs, by 7% to 40%.

**Not built.** Split points could be interpolated between the leaf's lowest and highest possible keys. That needs no help from `fs`,
but it makes empty leaves where a directory's keys begin or end.
