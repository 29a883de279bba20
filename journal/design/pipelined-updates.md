# Pipelined updates

*2027-01-10. In force, with the feature `pipelined-updates` (`cell/pipeline.go`, `cell/scout.go`).*

## The problem

A small file took ten messages, and [over half were for its lane](fewer-trips.md): three to read the leaf, three to swap it, and more to complete a rival's version, or to read again after a lost race.
Those were also three of its six trips. An update had to start from a version that all three members held, so a page took one update for every two trips, and [a hot one](hot-pages.md) no more than 2,200 a second.

Profiles of a storm were flat again. `cell`, `tree` and `txn` together have a fifth of a front-end's time, and a tenth of the cluster's. Allocation has half of that. So only fewer messages could gain much.

## The options

| Option | Messages for the lane; trips | |
|---|---|---|
| As it was | 6, and about 2 for rivals; 3 | |
| Read the first member, and believe a [note](one-copy-lookups.md) from the last writer | 5, and more when the note is late; 3 or 4 | On paper. It changes no rule, and saves a tenth at best |
| Swap the members one by one, with the note beside the last swap, and read that member | 4; 4 | On paper. Each writer holds the page half as long again, and lanes are contended already |
| **Read the first member, and build on whatever it holds** | 4, and 1 for each lost race; 3 | Chosen |
| **...and send that read beside the work that comes first** | The same; 2 | Chosen |

Earlier entries had turned the last two down: the first as unsafe, and the second because a lost race then cost two trips. It now costs one, since the swap that fails brings the next base. So the early read can lose no time.

## Why it is safe

Each member is still swapped from the base and from nothing else, so a version that reaches all three has a base that did. Whoever finds the members different mends them as before. These things rested on the old rule:

| What rested on it | Now |
|---|---|
| A reader passes an update that only one member has, since its base was complete | The others may hold a rival that the first member never took. So a version says whether it went to the first member first, and only such a one is returned past a pipelined update |
| One lost write leaves a tie, which the other two members win | Two updates on what was left would outrank them. So the first member must be a drive that [remembers its writes](one-copy-lookups.md#the-design), which its answer about the note shows |
| A member is at most one version behind, unless it is an old disk | Every sixteenth version needs a complete base, and a pipelined one says so. `weigh`, `receiptsSkip` and the audit excuse that much, for such versions only |
| A reservation outranks what a member has forgotten | Its step is 256, which covers sixteen more |
| A swap that got no answer is decided by bumping the page to its counter | That may now be a leap, and is marked as pipelined |
| An edit that changes nothing returns the page | It first reads all the members |

**The price** lies beyond the promise. If two copies of a pipelined version rot, and the third drive is an old disk that lacks at most sixteen versions, the old one is used and an error is logged. That used to happen only if it lacked one ([LIMIT11](../bugs/limit11-page-may-go-back.md)).
Nor does `fsck` count such a copy as damaged, although it mends it.

A swap can reach a member before its base does. That happened to 4% of them on real processes. It is sent once more, and 2% then go on to read all the members.

## How it is checked

[The check of cells](cell-model.md) runs the real code. `5>` before a scenario turns the feature on, with a depth of five, and `p` is an update whose hint is old.

| Exhausted | States |
|---|---|
| Three writers | 2,585,599 |
| Two, and one that swaps all members at once | 4,462,561 |
| Two and a reader; and a lookup | 153,566; 227,566 |
| Two, and a swap that times out or is resent | 63,148 |
| Two, and rot, zeros or a lost write | 288,636 |
| Two, and a restart, old disk, emptying, replacement or move | 2,939,429 |
| Two, a restart, and two rotten copies | 1,877,722 |
| Two, an eviction and a settle | 663,150 |
| Two, and an outage under the real policy | 4,003,647 |

It also passed 6,000 random walks with four sessions and up to twelve faults, and finds the loss on a drive that has no memory of its writes. Scouts are not in it. `ScoutedCellsAreLinearizableAndUpdatedOnce` has those in storms of faults.

### Each rule removed

A review removed each rule in turn, with `go test -overlay`. **The three scenarios that CI ran still passed without rules 1, 3 and 4,** since two writers and one fault never leave a member far behind.
So the model has two more starts. In `piled`, the first member has the pipelined updates of two dead writers. In `split`, the others also have a rival of those.
From either, one writer and any two faults of drives take under 200,000 states, and have no violation. Nothing was found in the code.

| Rule removed | It fails in | With |
|---|---|---|
| 1. The base is of the present configuration | `5>piled:p:B@0,B@0:0:4` | An update that is applied twice |
| 1. It is no reissue | `5>piled:p,m:G@1.,S@2,T@0,T@1:0:5`, with `-deep` | A page that is condemned after two faults |
| 2. The first drive remembers its writes | `NoUpdateIsPipelinedOnAnEnclosureOfAnEarlierRelease`. The model shows the loss, but all its drives have notes | A lost update |
| 3. Every sixteenth version has a complete base | `3>shared:p,p:S@2,R@0,R@1:0:2` | A condemned page |
| 4. A version says that it was pipelined | `5>split:p,r::0:6` | A read that is undone |
| A reader passes it only for an ordered version | The same | The same |
| ...which is of the present configuration; and only if it is on the first member | None that was tried | |
| A reissue keeps that flag | `5>piled:m:S,T,T:0:8` | A condemned page |
| A leap has it | `5>piled:p:B@0,S@2,R@0,R@1:0:8` | A condemned page |
| An edit that changes nothing reads all members | `5>piled:t,t:E:0:4`, with `-deep` | A read that is undone |

**An edit may now see a version that never takes effect.** Every caller was read for what it keeps from calls other than the last. A request keeps the stamps that it has met, but those only make it wait or be refused, or raise its own.

## What each change gains

On 32 cores at 80 over 24, with drives in memory, three builds took turns: this one, the same without the feature, and 25d8cf4e. A storm was 2,000 writers of 4 KiB over NFS, for 2 s.
The host withheld much CPU in the first turn, which has a star, and some from 25d8cf4e in the second.

| | 25d8cf4e | Without the feature | With it |
|---|---|---|---|
| Files a second | | 17,498\*; 18,851; 18,670 | 15,269\*; **21,101; 20,567** |
| ...messages for each | | 9.7; 9.8; 9.9 | 8.1; 7.8; 7.8 |
| ...µs of the nodes' CPU | | 1,582\*; 1,498; 1,525 | 1,617\*; 1,329; 1,370 |
| Stall for 4 GiB, two rounds, s | 8.41\*, 6.63\*; 3.08, 3.00; 2.67, 2.24 | 2.99\*, 2.64\*; 2.67, 2.59; 2.64, 2.53 | 4.21\*, 3.70\*; 2.73, 2.59; 2.51, 2.30 |

So a storm gains about a tenth, and **the stall's gain is within the noise.** The aims of 30,000 files a second and 2.0 s are missed. A file still costs 1,350 µs, and no part of that is large.

**The 8% that the stall had lost since 25d8cf4e was not traced.** Only one turn of that build was undisturbed. It used 33 and 39 CPU-seconds of the front-ends for a save, against 40 without the feature.
Its whole run had as many messages, a sixth fewer reads, and none of the 140,000 writes of notes. So notes are the first suspect.

In virtual time, with 20 front-ends and [uneven round trips](long-round-trips.md), one run each:

| | Without the feature | With it | ...and scouts for transactions over several leaves |
|---|---|---|---|
| Files a second; messages for each | 8,174; 10.2 | 8,633; 8.2 | |
| Deleting a checkpoint over NFS: s; messages for each file | 1.99; 21.5 | 1.75; 15.2 | 1.74; 15.2 |
| ...over S3 | 0.99; 19.2 | 0.83; 11.7 | 0.83; 12.0 |
| Trips of a lone create; PUT; write-then-rename; remove | 4; 5; 13; 9 | 3; 4; 12; 10 | 3; 4; 11; 7 |

The trips are the scouts' gain, and the messages the pipeline's. The two were not timed apart.
Swaps now also count towards a lookup's roll call. That is in all these columns but 25d8cf4e's, and was not measured alone. A storm calls 0.25 sentinels for a file.

**A test of held requests then found a livelock** in `txn`. A rename met the intents of a transaction that had been aborted, and began again after fencing its target. It had forgotten that outcome by then,
and was blocked again, until it was too old. A request now remembers it (`Tx.knowsAborted`).

### One hot page

These are 80 clients of one small file, in virtual time, in one run of 0.3 s each.

    SHOAL_TESTS=full go test ./test/crowd -v -run 'AHotFile$' -cycle -enclosures 8 -prices direct -span 300ms    # -unpipelined

| Writes a second; messages for each | Through 8 front-ends | Through 80 | Share |
|---|---|---|---|
| Without the feature | 7,427; 10 | 2,103; 82 | 28% |
| With it | 12,162; 14 | 6,182; 62 | 51% |

Each write through 80 still loses ten races. Only turns would end that.

## Not built

| Idea | Why |
|---|---|
| Use the 8 KiB of a lost swap again | The tree knows a round's plan for a split by the address of its page. The whole of allocation is 5% of the CPU |
| A file's bytes and its commit in one round | [As before](fewer-trips.md#reasoned-and-not-built): whoever completes the swap does not copy the bytes |
| Keep a session's leaves and its buffer segment on the same three enclosures | Its leaves already come sixteen at a time from one group. It might save half a message |
