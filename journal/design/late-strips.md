# A new epoch sends no strip again

2027-01-10. In use. It needs no feature and no stored form. The argument is at the head of `internal/stripe/generation.go`.

A drive stores an owner's strip although its epoch is stale, and says that it was late. The owner fetches the map, and only compares the zone's word again.

## The problem

[On 128 machines](../runs/the-tail-at-the-whole-size.md#in-turn-with-25d8cf4e-and-with-faults), a killed enclosure and a frozen front-end took the stall from 13.0 s to 21.0. Half of all writers were 3 s later, so the faults cost everybody something.

Shaped links show the same. [A trace](late-strips.patch) of every slow Op, epoch and goroutine showed strips failing at sound enclosures, for seconds after the dead one had been voted silent.
**The faults cause about ten epochs, and 14 on the machines:** one for the silence, one for each front-end that has rebuilt a group, and one for the eviction. A drive refused every strip that had been sent under the epoch before,
once it had crossed the link. Full links hold up to a second of strips. On the machines, thirteen epochs in 2.3 s took the rate from 5.7 GB/s to 1.5.

**Wrong guesses.** The copying of pages took no bandwidth that mattered, in these small clusters. Strips are not rebuilt for the first 30 s. Nobody waited for a claim, nor for a transaction or a lease of the frozen front-end.

## The options

| Option | Verdict |
|---|---|
| Report rebuilt groups together, or after the checkpoint | Not built. Groups would seem short of a copy for longer, and the silence, the eviction, each renewal and each snapshot would still cost a linkful |
| Send strips with no guard | Not built. A restarted drive may bring an old word back, so the incarnation must be checked |
| Ack a stale strip as any other | Not built. The segment's record could get an earlier epoch than the drive had. [A restart](restarts.md) from an old copy would then not verify it |
| **Store it, and ack it only after a comparison under the new map** | Chosen. It costs one small round trip. What is acked is just what sending it again would have stored |

What is new is a strip that lands and is never acked, as from an evicted owner. It lands only in the same incarnation, while the zone's word still names that claim and no mender has seized it.
So it can reach only its own stripe's rows, as the strips of an overdue stripe always could. Menders' writes and the buffer's are refused as before.

The request is marked in a field that a write does not use, and only a marked one gets the new status. Servers pass that lane on unread.

## What it gains

The links were of 6 MB/s, with 24 enclosures and 12 front-ends on four busy cores. The faults strike 3 s into the save, whose bytes need 8.3 s. Each figure is one run, with the trace.

    test/shaped/run.py --link 6 --drives 2 --drive-size 1GiB --frontends 12 --frontend-flag=--behind-balancer --ignore-mark \
        --fault destroyed-enclosure --fault frozen-frontend --fault-delay 3 SHOAL -- --timeout 60s --size 1GiB --writers 144 --small-files 8 \
        --rounds 1 --interval 1s --readers 8 --files 200 --sample-rate 20 --shards 1 --shard-size 4MiB --stream-rate 1MiB

| Stall, s | Before | Now |
|---|---|---|
| NFS, no fault | 12.0 | 11.8 |
| A front-end is frozen | 13.1 | 11.7 |
| ...at 8 and at 9.5 s | | 12.8, 13.4 |
| An enclosure is killed | 14.9 | 13.0 |
| ...is destroyed, and so sends no reset | 15.7 | 13.4 |
| **Destroyed, and frozen:** three runs in turn, and an earlier one | 16.4, 17.6, 17.3; 16.8 | **14.5, 14.6, 13.6;** 15.2 |
| ...with the servers of 25d8cf4e | | 13.6 |
| ...with its enclosures too, which refuse late strips | | 15.8 |
| S3, with both faults; 11.6 with none | 16.0 | 14.0 |
| Mounts, with both; 12.1 with none | 16.8 | 14.1 |

At the whole size, over NFS, an enclosure's machine was made a black hole and a front-end was frozen, both at the peak. Each build had one round on the same 128 machines, and 14 epochs.

| | Stall, s | Of the limit, 7.0 s | Writers: half, 90%, last | GB stored in the third to the seventh second |
|---|---|---|---|---|
| Before | 13.3 | 1.9 | 11.5, 12.0, 12.3 | 5.6, 4.2, 2.2, 1.5, 3.8 |
| **Now** | **10.9** | **1.6** | 9.0, 9.6, 10.0 | 6.2, 5.3, 6.3, 6.3, 5.8 |

So this explains about 3 s of the 8 that the first run lost. Its freeze struck the tail, and its machines were less steady. It was not traced.

## The tests

Each rule has a scenario in `generation_test.go`, and the fabric's contract holds both enclosures to the same one. `TestRandomFaultsWhileEpochsPass` has about 300 strips land late in each history.

It begins epochs for as long as a stripe is in flight, and at first 2 seeds of 100 never ended, also with late strips switched off. For a while the epochs were made to rest, which hid a real bug:
[a mender's wait outlasted every epoch](../bugs/epoch1-epochs-starve-a-page.md). With no rest, 3 of 80 seeds starved before that was fixed, and none in two runs of them afterwards. So the rest is gone.

## Trying to break it

A second reader found no loss and no wrong answer. Menders, moves and new claims all change the word before they rely on a zone. Eviction relies on the epoch only to stop a publish, which is a write to Fast.
Nothing else writes to Bulk, or discards it.

On real processes, an edited build began an epoch under a stripe every 0.6 s, and often put off the comparison.

| Faults | Late landings | Operations checked | Wrong |
|---|---|---|---|
| 11 power cuts, and then two drives emptied | 15,564 | 55,608 | 0 |
| A storm, and most of a second one | 16,421 | 36,751, of the first | 0 |
| Servers and enclosures of 25d8cf4e in every mix, while servers and front-ends are frozen for up to 15 s | 1,135 | 50,566 | 0 |

- **The simulation hardly guards this.** It has about one late landing in an ordinary seed, and five in one with old copies. With the second comparison taken out, 60 seeds of each sort passed. Four scenarios fail then.
- **The check of the incarnation matters more than it did,** since an old copy can have the word and the epoch, and lack only the strip. `ALateStripIsNotAckedByAnOldCopyOfItsDrive` fails without it.
- **A strip that has landed cannot become overdue.** If its disk hangs before the comparison, the stripe waits until the map takes the drive out of use. That is soon only with the feature `hung-drives`.
- **A resent strip's first copy can now land after any number of epochs,** over rows that were acked. It has the same bytes.

## What stands in the way

- **A black hole is given up after 1.1 s,** and voted silent 0.3 s later on the machines. Behind these full links the vote took 1.3 s. Pages with a copy there wait meanwhile.
- **A stripe that has lost one strip is sent again whole.** On the machines, about 300 were.
- **A frozen front-end's clients wait for the balancer,** which takes 3 to 4 s. At the peak the others use the links meanwhile. In the tail that time is added, and only a quicker health check would shorten it.
  The benchmark's balancer checks each second, allows 3 s, and then resets the connections. It knows nothing else of the cluster, and was not changed.
- **A front-end may still turn its clients away** because it cannot reach a sound enclosure. That happened twice on these machines. The one that was traced came 20 s before the save, while the bare relay filled the links.
  That enclosure's connections were losing packets for 5 s, with up to five time-outs in a row. Nothing was changed for it.
