# Lookups from one copy

*2027-01-10. In force, with the feature `one-copy`. The design comes first, as it was modelled, and then [what was built](#as-built).* A lookup can safely read one copy of a page, even of a page that changes, and with no clock. That takes three things:
a note that the version was complete, an enclosure that remembers what it wrote, and three answers about the epoch, which all the lookups of a front-end can share.
No safe lookup hears from fewer than three drives, so the gain comes only on a busy front-end.

The model is `test/models/lookup`. `SHOAL_TESTS=full go test -v ./test/models/lookup` prints every counterexample and the counts of messages, and `-deep` goes further.

A [cell](cells.md) is a page on three drives, the *members* of its group. A version is *complete* once all three have held it, and only then is it acked or returned.
A drive refuses any *epoch* of the map below the highest that it has seen. To *raise* a drive is to show it an epoch. A *hint* is a page that a front-end remembers.

## The problem

A warm lookup checks two pages on three drives each, and waits for the slowest. The review of 25d8cf4e measured this on 128 machines, where the enclosures' packets were the limit.

| | Shoal | A bare relay, with the same messages | ...that waits for two of three | ...that asks one copy |
|---|---|---|---|---|
| Thousands of lookups a second | 218 | 264; 450 | 651 | 764; 802 |

[An earlier trial](cells.md#three-members-against-one) gained only 11% to 29%, but on one machine. The aim is 1.5 messages for a warm lookup, and no wait for a slow copy.
A *message* goes to one enclosure, and carries all the ops that a front-end has for it.

## What no protocol can do

These are arguments. The model has a counterexample for each candidate that ignores one.

**A lookup must hear from three drives after it has begun.** Suppose that it hears from two. Cut those off together with its front-end. The others cannot tell them from two dead drives,
so they replace them and ack a write. The lookup sees what it saw before, and returns the old value. A mark that says "quiet" does not help, since the writer must be able to go on without removing it from a dead drive.
Only a clock avoids this. But the three need not be the page's members, and one answer can serve every lookup that began before it was asked for.

**A copy's bytes cannot show that it has lost a write.** A drive that acks a swap and then shows the old page, old mark and all, looks exactly as if nobody had written.
So either something other than its disk must remember the write, or each writer must tell those three other drives, which is an epoch.

## The candidates

In the traces, *a* is an update of the value *old*, and the members are 0, 1 and 2.

| Candidate | Verdict, with the shortest counterexample |
|---|---|
| Three copies, as today | Safe with one lost write. **With two on one page it is not:** 0 and 1 lose *a*, which is acked. A reader takes the copy on 2 for an unfinished update, and returns *old* |
| Any one copy | Unsafe with no fault. *a* reaches 0, where one lookup returns it. The next asks 1, and returns *old* |
| Any two that agree | *a* reaches 0 and 1, and is returned. 0 restarts from an old disk. 0 and 2 now agree on *old* |
| Two that agree on a version known to be complete | 0 and 1 are replaced, and still answer a front-end with the old map. Or both lose the write |
| One copy with a mark, which a writer removes from all three | One replaced member keeps its mark. So does one that loses the write. A separate step to remove it adds nothing: the swap does that, on all three, before the ack |
| A quiet group, which takes an epoch to be written again | **Safe,** with the rules below. It needs no change to enclosures, but does nothing for pages that change |
| One copy, a proof, sentinels and a memory of writes | **Safe** for all pages, and with two lost writes too |

The first row held for the real code too. That was [LOSTWRITE1](../bugs/lostwrite1-two-drives-lose-one-write.md).

## The design

A *sentinel* is one drive in each enclosure, which the map names. A *proof* says that somebody saw a version on all three members, and under which epoch. A hint is a proof, and so is a *note* that lies with a copy.

A lookup asks any one member for each page, and at the same time hears from any three sentinels. If a member is slow it asks another. If anything is amiss, it reads all three members, as today.

| Rule | Without it |
|---|---|
| 1. Return a version only with a proof. The member still holds it, so no later one is complete | As for any one copy |
| 2. The proof must be from since that member last joined the group or restarted | *a* reaches 0, which restarts from an old disk. *a* reaches 1 and 2, and is acked. 0 has *old*, and its note |
| 3. Three sentinels accept the lookup's epoch | 0 is replaced, and *a* is returned from the others. A lookup with the old map asks 0, and the two sentinels that were silent |
| 4. They are asked after the lookup began | The sentinels answer. 0 is replaced, and *a* is returned. The lookup begins, and asks 0. This is a lease without a clock |
| 5. Nobody uses a group that has dropped a member until all sentinels but two have been raised to that epoch | The same, with all the sentinels still on the old epoch |
| 6. An enclosure remembers a checksum of each header that it has written since the drive started. A copy that differs is reported as rotten | 0 loses *a*, which is acked. It has *old*, and its note |

**Writes do not wait longer.** Whoever has seen a version on all three, as its writer has, sends each member a note, and does not wait for the answers. A note may be late or lost. It is true for ever, and names its version.
Without notes the design is as safe, but a front-end can then use only its own hints.

**To build it.**

- Rule 2 voids a drive's notes when it restarts, so they need not be durable. Keep them with rule 6's checksums, in the enclosure's memory: eight bytes for a page, or 2 GB for an enclosure at [the planned size](cold-metadata.md).
  No format on flash changes. One new verb sets a note if the header matches, and a read returns the note. Never evict a checksum.
- That memory is trusted as the drive's epoch already is. A restart clears it, and gives the drive an incarnation that old maps do not name.
- Asking a sentinel is a read of no bytes, as in `Session.Seal`. Add one to every message. A lookup ends when three enclosures have answered messages that were sent after it began. On an idle front-end it sends the missing ones itself.
- Rule 2 needs an epoch for each member in the map. To demand the group's present configuration instead is stricter, and simpler, but any change of one member then voids all three notes.
- A cold lookup reads one copy of each page, if that has a note. After a restart, the sweep should send the notes again.
- `Settle`, `Scrub` and the reads for a snapshot's cut still ask all members.

**Two pages need not be checked in one message.** Each hint was complete before the lookup began, and was still current after that, so both were current when it began.
One message can serve both only if their groups share an enclosure, which 34% of pairs do among 24.

### Quiet groups

The map says that a group takes no updates, and that begins a new configuration. A warm lookup then asks no member at all, only the sentinels. A cold one takes any copy with a note of that configuration.

| Rule | Without it |
|---|---|
| 3 and 4, as above | The same traces, with "updates are allowed again" for "0 is replaced" |
| The proof was made under this quiet map, which raised all three members | A writer with the last map is acked after the hint was made |
| Any map that follows a quiet one is sealed, as in rule 5 | *a* is acked while the sentinels still accept the quiet epoch |
| A version of an earlier configuration is reissued before it counts as proven | An unfinished *a* is hidden on one drive, and comes back. A mender completes it, and lookups go on returning *old* |

A group holds pages of every kind, so this would also need corpora to be placed in groups of their own. Its three-copy reads are today's, and so survive one lost write on a page.

## Counts

These are messages among 24 enclosures, for lookups of two pages. `TestMessagesOfLookupsThatAreSentTogether` draws the groups at random, and picks enclosures greedily.
No two lookups share a page there, although in one directory they would. Nothing was timed.

| Lookups that a front-end sends together | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Three copies | 5.60 | 4.94 | 3.93 | 2.64 | 1.48 |
| Two copies | 3.60 | 2.99 | 2.27 | 1.58 | 0.99 |
| One copy, if later lookups' messages bring the sentinels' answers | 1.64 | 1.35 | 1.04 | 0.77 | 0.53 |
| One copy, with its own sentinels | 3.00 | 1.53 | 1.04 | 0.77 | 0.53 |

The next table is arithmetic on that one. A write is one swap, without the reads that come before it. The mix has 5% of writes.

| | Lookup: messages; trips | It waits for | Write: messages; trips | Mix, singly | Mix, in fours |
|---|---|---|---|---|---|
| Today | 5.60; 1 | The slowest of 5 or 6 | 3; 1 | 5.47 | 3.88 |
| Any one copy (unsafe) | 1.64; 1 | Any copy | 3; 1 | 1.71 | 1.14 |
| Two copies, with notes (unsafe) | 3.60; 1 | Any two | 6; 1 | 3.72 | 2.46 |
| A mark that is removed first (unsafe) | 1.64; 1 | Any copy | 9; 2 | 2.01 | 1.44 |
| Quiet groups | 3, shared by any number; 1 | Any three enclosures | Two epochs | As today | As today |
| The design, with hints alone | 3.3; 1.8 | Mostly all three | 3; 1 | 3.2 | |
| **The design** | **1.64; 1** | Any copy, and any three enclosures | **6; 1** | **1.86** | **1.29** |

Hints alone do badly because each of 80 front-ends makes an eightieth of a page's reads, and sees all its writes. So 0.05 / (0.05 + 0.95 / 80), or 81%, of its hints of that page are stale. That row takes one of the two pages to be such.
Two epochs took [41 ms](cuts.md), so a group that takes its share of the writes is never quiet.

At 1.5 million a second, a front-end begins a lookup every 53 µs. So it meets the aim of 1.5 if it holds a lookup for about that long. An idle one takes 3.

## What it costs

- **Three sentinels that fall silent at once stop each group that has a silent member,** until one is back. Today those groups go on if each has a sound member. That is beyond the promise of two drives, but a rack can do it.
  Hearing from five would survive four, and a busy front-end hears from five at no cost.
- A lookup no longer finds rot on the other two copies. That is left to the scrub, and to other lookups.
- Every enclosure must have the new verb and the memory before the feature is enabled.

## Wrong guesses

- That pages which change would need a third step before the ack, as [the entry on cells](cells.md#three-members-against-one) says. The note can follow the ack, since a lookup without one just asks all three.
- That a count of writes in the enclosure's memory would do for rule 6. On paper it fails: 0 takes *a* and loses it, a reader notes *old* with the new count, and only then does *a* reach the others.
- That a quiet page would need no sentinels. It needs them as much as any other.

## The model

One lookup and one read of all three are under way at a time, and any number follow each other. Each may use any map, however old. Writers start from any hint. Every op is a step of its own, and so is every fault.
Each answer must include all that was acked or returned before its call began. At most two drives are hurt between rebuilds.

The faults are a member that is *replaced* and still answers, a former one that is *recalled*, a *restart*, a restart from an *old disk*, a *lost write*, which brings back any of the last three pages, and *zeros*.

| The design | Updates | States |
|---|---|---|
| Two rival writers, and no fault | 2 | 52,878 |
| Any one fault | 2 | 1,042,950 |
| Two members replaced or recalled | 1 | 2,202,776 |
| Two lost writes or zeros | 1 | 98,022 |
| Two old disks or lost writes | 1 | 439,533 |
| With `-deep`: any two faults | 1 | 6,770,956 |
| ...two rival writers, and any one fault | 2 | 7,303,925 |
| ...two lost writes or zeros | 2 | 1,497,240 |
| ...three lost writes or restarts | 1 | 8,365,592 |
| ...four lost writes or rebuilds | 1 | 4,842,802 |

Quiet groups pass with one update and two events (289,919 and 65,027 states), three with `-deep` (9,868,989), and lost writes on one drive (106,401). Without `-deep` all takes about 12 s of CPU, and with it two minutes.

**It leaves out:**

- The real code. A mend is one step, and there are no reservations, receipts, groups of four or pages without room. When the design is built, add it to [the check of cells](cell-model.md), which runs the code.
  That check keeps its own search, which is bound up with its replay of calls.
- Sentinels one by one. It takes for granted that three of them include one of all but two. A map that changes the sentinels must first raise all but two of the old set, which was only argued.
- Where notes lie. A lookup may use any proof from the moment that it exists, which covers every place.
- Anything above one page: transactions, cuts and evictions. Whatever relies on a read raising all three members must be found, and keep reading three.

## Recommendation

Build the design for all pages, and not quiet groups. Begin with rule 6, which is useful alone: it should end today's wrong answer after two lost writes, and changes no protocol.
Before the rest, time one copy with sentinels on separate machines, unsafely, since Shoal reaches only a half to four fifths of the bare relay's rate with today's messages. Decide then how many sentinels a lookup hears. We would take five.

## As built

| | |
|---|---|
| `fabric/versions` | Rule 6 |
| `cell/lookup.go` | Rules 1 and 2. A proof must be of the group's present configuration, so a lookup's page is also a base for an update, and transactions read this way too |
| `cell/notes.go` | Who sends notes, and when a lookup asks all three at once |
| `cluster/ask.go` | The choice of a copy, hedging, and rules 3 and 4, which it calls the *roll call* |
| `cluster/fence.go` | Rule 5 |

### Where notes lie

| Option | |
|---|---|
| A fourth verb, which compares a page's header and sets or reports its note | Built first, in a6596303. It takes one op for a page, and each warm lookup renews the note for nothing. But an enclosure is to offer read, write and CAS on bytes, and this one understood pages |
| **A third space, in memory, with eight bytes for each page** | Chosen. A note is a plain write, and the front-end does the matching. A lookup takes two ops for a page, in one message |

A warm lookup could do without reading the note. It reads it all the same: a changed page would otherwise cost a second trip, and the answer shows that the enclosure is new enough to keep rule 6.

With 20 front-ends the verb made 53,700 warm lookups a second at 2.2 ops each, and the space 51,100 at 4.0. The second also waited twice as long for others' ops, so the two are not a fair pair.

### Every drive is a sentinel

The design had the map name one in each enclosure, which takes an op more in each message, and two epochs to change. Now any answer counts for its enclosure, and the fence raises every drive.
The map has one new field, `Fenced`, which other proposals carry along. Without it a third enclosure to fail would stop the cluster, however long after the first two.

A lookup hears from three enclosures, not five. Five would take an idle front-end five messages, and cannot be had among four. **So three enclosures that fall silent together stop every group that had a member there,** and every session that joins meanwhile.
Before, they stopped only a group that had all its members there, and the stripes that had a strip on each.
[The sessions' word](three-silent-enclosures.md) has since ended that wait, unless a front-end falls silent too.

### Who sends notes

To note every version would add three ops to each swap. So:

- A writer notes a page that only it writes once that has rested for 50 to 100 ms, all such pages together.
- It notes a shared page at once, but only once for every eight lookups that its session has made.
- A reader that finds no note asks the other members, and then sends one.
- A page that had changed and had no note is asked of all three the next time. So are cold pages, while a third of those lack notes.

The sweep sends none, so the first read of each page after its group has changed asks all three.

### Which copy

Each session ranks the enclosures in an order of its own, and asks the best of those that are quick. That gathers its ops in fewer messages. An enclosure is passed over as soon as it has kept one op waiting for two typical trips.
A lookup that has waited for three trips and 1 ms asks the other members. Readers no longer move a far page that they can read elsewhere.

A busy session waits for half a trip before it calls sentinels of its own. With a quarter, a warm lookup took 0.28 sentinels and 1.52 messages; with a half, 0.09 and 1.33.

### Figures

    SHOAL_TESTS=full go test ./test/crowd -v -run LookupsOf -cycle -dear-messages -lookup-span 150ms    # -three-copies; -frontends 20

This is virtual time, with 24 enclosures and the prices of machines with tunnels. Four enclosures are [far](far-enclosures.md). Each front-end has 25 clients, which look up any of 125 files for each front-end.
A write sets a file's times. Each figure is one run, made with `-replayed`, so it does not repeat exactly. The pages were placed near; for the rows on far pages, other enclosures were then made far.

| Thousands a second; messages for each; p99 in ms | 20 front-ends, three copies | ...one | 80, three copies | ...one |
|---|---|---|---|---|
| Cold lookups | 26; 5.4; 49 | 28; 2.5; 47 | 38; 8.6; 99 | 53; 3.8; 89 |
| Warm lookups | 41; 3.7; 29 | 48; **1.37**; 28 | 136; 3.9; 30 | 197; **1.37**; 21 |
| ...of far pages | 20; 4.7; 162 | 37; 1.7; 74 | 53; 5.4; 311 | 124; 1.6; 46 |
| ...beside a frozen enclosure | 32; 4.2; 460 | 48; 1.3; 22 | 86; 4.7; 472 | 173; 1.4; 25 |
| With 5% of writes | 34; 3.9; 47 | 34; 2.5; 56 | 80; 4.7; 70 | 108; 2.3; 50 |
| ...on far pages | 12; 5.0; 240 | 27; 2.8; 175 | 55; 4.9; 164 | 96; 2.6; 90 |

Of the pages that cold lookups read, 97% came from one copy. **The mix does not double,** except on far pages with 20 front-ends. The design's 1.86 messages took a write for one swap, and the rest of the mix's cost is about 20 for each write.
It grows 3.2 times from 20 front-ends to 80, where three copies grow 2.4 times.

On 128 machines, 4,000 workers made 249,000 lookups a second, and 153,000 with writes. 25d8cf4e had made 218,000 and 210,000, but with 16,000 workers, so those are no pair.
Of each lookup's 16 ms, 14 passed in the front-end. If its four cores are the limit, which was not measured, 1.5 million would take about 480 such machines, and 780 with the writes.

Storms of small files are as they were. These are files a second in `LatencyOf`, with `-frontends 20 -span 1s`, on seeds 0, 1 and 2. One straggler sets the rate of so short a storm.

| | Three copies | One | Messages for each, on seed 1 |
|---|---|---|---|
| PUTs into one directory | 8,678; 8,055; 8,656 | 7,748; 8,342; 8,559 | 12.7 and 11.5 |
| Files in one directory | 7,576; 7,853; 7,797 | 7,505; 8,090; 7,772 | 10.2 and 10.6 |
| Files in a directory each | 9,249; 8,954; 9,005 | 6,967; 8,974; 8,848 | 5.0 and 5.2 |

In the last row, 13 to 37 of 4,000 transactions were run again, where none had been. That is not explained.

**The price** is a second trip for a page that another front-end has changed in the last 0.1 s, and an op for each note. [The costs](../../docs/internals/costs.md) show both cases at their worst.

### Wrong guesses, in building it

- **That a session with four lookups under way is busy.** A listing starts many at once and then none, and each wave waited in vain: 4.5 trips in place of 4. The waiting ones must now have begun at different times.
- **That timers could end every wait.** After a pause of 11 s the estimate of a trip was seconds long, and a lookup whose own ops had all ended slept for as long. The simulation found it. Answers and failures now drive the next step.
- **That a lookup might use any map.** One from just before the feature is covered by no fence.

### How it is checked

- [The check of cells](cell-model.md) runs the real lookups, notes and calls of `Fence`. A digit among a session's calls is a lookup that asks that member first. It finds the loss without the fence, and without rule 6. Besides those of the full tier, `quiet:0,u:L,L:0:4` (226,290 states),
  `quiet:u,u,0::0:3` (1,248,789) and `map/quiet:00,u:K@.,W:0:6` (171,570) have been exhausted. The other lookups of `-deep` have not been run to their end, and some may outgrow its bounds.
- `cell/lookup_test.go` plays the roll call and the fence on real sessions. It fails without either, with a fence that leaves three enclosures open, and without `Fenced`.
- `TestLookupsFromOneCopy` in the simulation strands a front-end with an enclosure that the others replace, has two drives lose their writes, and enables the feature in mid-round.

### What is left: writes

An update still waits for all three copies, since its ack must outlive two drives.

These are single runs of `slowdown -flags '--rounds 2'`, with four front-ends and eight enclosures, on four cores of a busy machine. The round without a fault is in brackets.

| Seconds | Stall | Restore | Restore [before](a-still-map.md#what-a-tester-found) |
|---|---|---|---|
| Stopped for 450 ms in every 500 | 5.67 (1.97) | 1.5 (1.0) | |
| A link of 100 Mbit/s | 2.94 (1.65) | 2.7 (0.9) | 5.1 |
| Frozen | 3.06 (2.43) | 1.0 (1.2) | |
| Killed | 2.38 (1.49) | 1.2 (0.9) | |

So a stutter costs a save as much as it did. Nothing was changed for it.

| Option | |
|---|---|
| Ack with two copies, and add the third later | It would not outlive two drives |
| Give a frozen enclosure up after 0.8 s, not 1.1 | It would bring that fault under a second, and let shorter stops [move the map](a-still-map.md). Not tried |
| Vote at once when both servers refuse | The link already gives up then, after 0.3 s that spare a restart the vote |
| Take an enclosure that has lately kept small ops waiting for very far, so that busy pages leave it | [Built since](stalling-enclosures.md), in another form than [this patch](one-copy-lookups-stalls.patch) |
