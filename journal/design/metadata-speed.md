# Where a create's time goes

*2027-01-04. In force,* though crowded directories are now served by [wide directories](wide-directories.md), and sessions' leaves are made in advance.
A create's time goes in serial round trips and lost races, and not in any one function. So we removed round trips and let more edits share a CAS,
and did not slow down connections to make larger batches.

Commits: f6645e4 has the first changes together with the experiments, and 345eeb3 removed the experiments that lost. 3cb186e and 5a2de4e removed round trips.

**The problem.** The first working version made 30,000 to 34,000 durable creates/s in
one directory, against 45,000 to 50,000 in many, and served about 55,000 metadata ops/s
(`shoal bench creates --kinds rank --duration 2s`, `shoal bench metadata`; NFS, 32 cores,
load generator included). The targets are 80% of the spread rate, and 60,000.

**How we looked.** `perf record` on every process, goroutine dumps to see where requests
wait, and the `shoal_cell_*` counters.

- The profile is flat. The largest items are the kernel's context switches (17%) and
  wake-ups (9%); no function of Shoal's is above 2%.
- The machine is not saturated. Requests spend their time in about seven serial round
  trips, each of which crosses four processes, on virtual CPUs that are slow to wake.
- 40% of swaps (CASes) failed because another front-end had changed the page first.
- Half of all waiting requests waited for the *inode's* leaf, not the directory's. Inode
  numbers only increase, so that leaf was for ever splitting.

**What was tried.** Creates/s in one directory, three runs each, in turn. The host was
noisy: unchanged code ranged from 20,000 to 35,000, so only the counters are sure.

| Change | Creates/s | Counters | Kept |
|---|---|---|---|
| Before | 21,800; 28,000; 35,000 | | |
| All four kept changes below, with each connection paced as below | 19,800; 38,900; 35,500 | | |
| The same, not paced | 13,000; 35,600; 43,900 | | |
| Read a page before swapping it, if another session wrote it lately | | with the other changes, 13% of swaps lost | yes |
| Edits that arrive during a retry join it | | | yes |
| Split off leaves for the next 2,048 inodes ahead of time | | requests waiting on a parent after a split: from 110 to none seen | yes |
| Read a transaction's leaves in one call, without goroutines | | | yes |
| Pace each connection to one batch per round trip | see above | 7 times fewer messages, but 4% to 8% *fewer* metadata ops/s | no |
| At most 96 pages updated at once | 21,400; 27,000; 28,900 | at 64, lost swaps fall from 11% to 4% | no: 256 |
| No such bound | 18,800; 33,700; 37,100 | | no |
| Without huge pages for the Go heap, which the rows above had | 20,400; 33,300; 31,100 | | unclear, and they cost memory; left out |
| Fewer threads in servers and enclosures | no difference | | no |

The pacing of connections is in f6645e4, and was removed in 345eeb3. It came back in 8908cd5, only for a busy connection that sends one or two Ops at a time, because
the network of [many enclosures](../runs/scale.md) runs out of packets. On one quiet machine, in turn, that form gave 60,600, 68,400
and 68,000 metadata ops/s against 65,800, 67,700 and 71,700 without it, and 11,400, 38,600 and 36,200 creates/s
against 24,400, 37,500 and 37,000.

**Wrong guesses.**

- That messages were the cost, so that fewer and larger ones would be faster. They
  became fewer, and every step became half a round trip longer.
- That bounding concurrency would pay by cutting conflicts. It cut them, and cut the size
  of each group commit with them.
- That spreading a storm over 15 sequences of inode numbers would hide the splits. Each
  sequence just stalled in turn.

## Fewer round trips

With nothing to tune, the number of steps had to fall. A create in a busy directory took six round trips in a row: two for the
inode, a read of the directory, a read of the entry's leaf, and two for the entry. Writing the inode now takes [one](cells.md), at the same time as the
directory's read, and a new directory [spreads over many leaves sooner](splits.md). That leaves four, or two if no other front-end writes the leaf.

On 32 cores and the disk, ad79abc against 5a2de4e, in turn, thousands a second (`shoal bench creates --kinds rank --spreads one
--duration 3s --keep`; 2 s for `--spreads many` and `--kinds rename`; `shoal bench metadata --duration 3s`):

| | Before | After |
|---|---|---|
| One directory, NFS, a cluster's first storm | 33.0, 33.7, 43.0 | 49.3, 55.4, 48.4 |
| ...its second | 42.1, 45.3, 33.3 | 52.2, 58.4, 38.8 |
| One directory, S3 | 30.7, 32.0, 27.3 | 42.2, 51.5, 40.5 |
| A directory each, NFS | 48.7, 56.7, 39.0 | 72.6, 74.7, 58.6 |
| Write, then rename, in one directory | 7.8, 9.9, 9.7 | 9.6, 11.3, 8.9 |
| The metadata mix, NFS | 56.7, 66.7, 66.7 | 52.5, 68.4, 67.7 |

On 8 cores the same change gained nothing in one directory: there the processors are the limit, not the waiting. And it made the
rate in one directory worse as a *fraction* of the rate in many, since pages that only one front-end writes gain most.

Giving each front-end 4, 6, 8 or 10 of the 32 processors made no difference that the host's noise did not swamp. A fifth of a
front-end's time is the Go scheduler, a quarter system calls, and a quarter everything from `fs` down to `cell`.

**Weighed, and not built.** A remove was five CASes: two to place intents, one for the decision, and two to resolve the intents. We weighed two cheaper ways.

- Swapping the entry alone, and leaving a note that the inode must be deleted, would be two. But a handle would go on working after its name was seen to be gone.
- Letting the entry's CAS be the decision would be three, but would leave a marker to sweep up for every remove.

Deletes are not part of the stall, so both were put off. [The commit in the last leaf](transactions.md), which came later, is close to the second.
