# Far enclosures

A page waits for all three of its copies, and takes one swap at a time. The review of 25d8cf4e found that one enclosure with round trips of 25 to 70 ms
held a storm to 12,900 files a second: an eighth of the lanes have a copy there, and the writers pile up on those.
Such an enclosure carries its share of the bytes, so it is no case for avoiding it. [Long round trips](long-round-trips.md) has the benchmark, and the results of all changes together.

## Which are far

`cluster/distance.go`. On real machines the delay followed the hosts' load, changed by the minute, and had a long tail.

| Option | |
|---|---|
| The last two probes, as in the review's patch | Each enclosure is probed every 4 s, so it cannot follow a change every 3 s |
| Time any small op | Dropped on paper. A swap has a sync and a probe has none, so the enclosures of a busy page would seem far wherever it moved |
| **The median of seven small reads or probes, 20 ms apart** | Chosen. An enclosure is *far* at twice the typical one and 1 ms more. At most a sixth are |

A far enclosure gets little traffic, so it is sent a read of nothing with each verdict, at most 20 a second. Only three such reads can make it *very far,* at four times the typical one and 5 ms more.
A busy page cannot slow those down. Verdicts are made only when somebody asks, so an idle session sends nothing. None is stored, so there is no epoch.

## New pages and buffer segments go near

By the review's runs this alone took a storm from 12,900 to 32,500 files a second. Pages alone gave 27,900, and segments alone 7,400.

Its patch put no limit on the skew. No cell is lost by that, but usage is estimated from 64 ledgers, and the reserve for deletes rests on the estimate.
So a tract may lead the average by only a quarter of the room that is left. A test fills every cell with one enclosure far.
The buffer takes far drives last. That can strand one far enclosure's zones in an arena, and a full buffer sends writes to stripes, so nothing is refused.

## Busy pages move

Placement is no help once other enclosures are far. The review's patch had one session cut every far lane, and keep the empty leaves. Nothing damped it.

| Option | |
|---|---|
| A step of its own: copy the node, and leave a frozen one with no keys | Dropped on paper. A merge of the copy would find that one in the way, take itself for done, and free a cell that is still in the chain |
| Cut at the lower fence and a zero byte | Fences grow with every move |
| **Cut at the shortest prefix of the first record above the fence** | Chosen. It is an ordinary split, and the sweep merges what is left behind |

A node moves only if it is very far, requests have queued for it in the last half second, and pages are not short. It stays for a second where it is born,
for which a birth's serial is now the time. A session may move 16 at once, and then 4 a second. So a delay that follows a leaf moves it once a second, and no more.

These are files a second with 20 front-ends and 500 writers, while the far enclosures are drawn afresh every 3 s. The aim is 20,000 at full size, which is 5,000 here.
Each row adds to the one before. Which pages a change hits is luck, and moves a run by a tenth, so few of the steps are larger than the noise.

| Storm of 5.5 s | Seeds 1 to 5 |
|---|---|
| Edits move their leaf | 4,506; 4,169; 4,398; 4,410; 4,296. At full size, 16,700 on seed 1 |
| Samples may overlap | 5,119; 4,575; 4,232; 4,863; 3,599 |
| A very far buffer segment is given up | 5,049; 4,921; 4,436; 5,374; 4,738 |
| One very slow read starts the checks | 4,192; 5,066; 5,274; 5,355; 4,548 |

| Storm of 8.5 s | Seeds 1 to 5 |
|---|---|
| A queue is noted before the verdict | 5,400; 5,464; 5,985; 5,663; 4,126 |
| Creates widen early | 5,555; 5,333; 6,153; 5,512; 4,637 |
| Readers move leaves too | 5,586; 5,666; 5,916; 5,556; 4,754 |
| Inner nodes move | 5,870; 6,010; 5,997; 5,546; 5,329 |

The last row has not been run at full size.

## Wrong guesses

- **That the writers of a leaf would move it.** Every create reads the directory's leaf, and few write it. Contention had also cut that leaf at the directory's very inode, from where no split can take it.
  One term ran at half the rate throughout. Such a leaf is now merged into its neighbour.
- **That inner nodes did not matter.** Moving them first gained nothing, and was taken out. In a longer storm the worst term waited for a far parent, and it was put back.
- **That a quicker verdict would shorten the dip.** A change still costs about a second at half the rate. Most of that is the move's own trips to the far enclosure.
- Giving up buffer segments that are only far gained 0.4% on average, and would churn under noise.

## What a tester found

**A move could stop deletes.** A reader's move froze a leaf without asking whether its neighbour had room. If that was full, and there was no page for its split, the frozen leaf refused every change.
Moves stop when 80% of the pages are in use, but hosts can fill before that. The neighbour is now split first. `TestAMoveThatFindsNoFreePageHoldsUpNoDelete` failed without that.

**Busy processors give false verdicts, but few.** In [the runs on 32 cores](long-round-trips.md#on-32-cores), where no enclosure is far, two minutes of storms began 260 to 355 moves, beside 26,000 splits.

Leaves did move in eleven of twelve seeds of the simulation's `TestFarEnclosures`. Each seed now plays on until one has, and fails if none does.

Nothing else was found by these:

- A reader's move, paused or killed at each of its steps: `TestOthersFinishAReadersMoveWhereverItStops`.
- A build that moves every node that it touches, up to 20 a second. Of 120 seeds of the simulation it passed 117, and the others left records behind, as seeds then did without moves.
  On real processes it passed `MetadataFull` and `SnapshotsAreOfOneInstantAndOutliveFaults`. It also ran beside four front-ends of 25d8cf4e, while front-ends of both builds were
  frozen and killed in crowds: 41,587 operations were checked, across at least 3,396 moves.
- `CrowdsWhileLeavesMove`, with the real rules and one enclosure after another 100 ms away: 32,982 operations, and at least 169 moves.
- Reading `FenceUnread`, the listings and births. A serial only grows within its session, so a leap of the clock repeats none. After a leap back, new leaves pass for old, and only the ration damps their moves.

## What is left

Pages that are only far stay, so between changes a storm makes about four fifths of what it would with all pages near.
A listing queues for no page, so it moves none: after a change its pages took 100 ms, not 20.
