# LIMIT3: after a cut of 150 s, Linux's resent REMOVE and WRITE destroyed newer data

Found by the review of 613619b0. The replies to both calls were lost in the cut. Linux's `hard` mount sent them again when it ended.

**Cause.** Receipts last two minutes, and Linux resends for ever. Nothing in a call says how old it is.

**First fix.** A front-end lists the changes that it has answered on each connection of Linux, back to 10 s before that connection's last call. When the connection ends, it stores them for a day,
unless it was made to reconnect and has hung up in turn, and so [seems to have had them all](wire5-hang-up-of-a-proxy-believed.md). A change that the break has interrupted counts if its receipt is there.
Answers that cannot be stored stay in memory, and the next session stores them. The tester of NFS pointed out that a cut of the front-end's own link needs that.
The first 4,096 calls of a connection look for such an answer before they run. The records have an old form, so no feature is needed.

**Not chosen.** Longer lives for all receipts would keep every tombstone too. A refusal cannot be aimed: the first WRITE after an idle mount has reconnected looks like a resent one.

**Price.** One more read for each change among those first calls, and up to 1,024 small records for a day after each connection. **Tests.** `TestLinuxsCallsTakeEffectOnceHoweverLongItWasCutOff` and `TestLinuxsCallTakesEffectOnceThoughItsFrontendHasLostItsSession` in `test/stale`.

## When the front-end dies

That left the case of a front-end which dies before it can store the answers, or is cut off before it has learned that a change took effect. The review of 25d8cf4e proposed the mend.

**Fix.** An eviction puts a period into the map, from 30 s before the session's last heartbeat until 5 s after the eviction (`cluster/map_unanswered.go`). Every id from that period is kept for a day.
The 30 s cover the 10 s after which an answer counts as heard, and the 5 to 10 s that it takes to notice a broken connection. All the places that drop an id ask `fs/request_forget.go`:
the next change of an entry, the next write to a chunk, the marks that ids have been spilled, and the sweep. A session that leaves in order, and a tool, get no period. It needs the feature `late-resends`.

Three things were not in the proposal.

- When all front-ends have died, the next one sweeps for 5 s before it evicts them. So nothing is forgotten from after 30 s before the oldest heartbeat of any front-end in the map.
- The sweep moves the ctime for a half-done write when it drops the receipt. It now does so after two minutes all the same, and notes that, or every pass would move it again.
- A map has at most 32 periods, and the closest two are merged. Front-ends that keep dying could thus make every id last a day. So from 80% of the metadata on, the sweep ignores the periods.

| Option | Verdict |
|---|---|
| The session's id in each receipt | It would keep an eightieth as many. But it changes the formats of entries and receipts, and makes each longer |
| One time in the map, before which nothing more is forgotten | Simpler, but keeps two minutes and the sweep's lag in place of 40 s |
| Turn receipts into kept answers as they expire | The writes would fall into clients' transactions, and a LINK's receipt is not beside the inode that its answer is sought by |
| Periods | Chosen, and the only one built |

**Price.** No trips, and no ops. A death keeps the tombstones and receipts that the whole cluster wrote in about 40 s. By arithmetic, at 60,000 small files a second that is 2.4 million receipts of about 50 bytes, or 120 MB before copies.

**Tests.** `internal/fs`: `AChangeWhoseFrontendHasDiedTakesEffectOnce`, `AChangeTakesEffectOnceAfterAllFrontendsHaveDied`, `ADeathKeepsOnlyTheIDsOfItsOwnTime`. `test/stale`: `LinuxsCallTakesEffectOnceHoweverLongItsFrontendIsDead`.

**Left.** See [RESEND1](resend1-other-clients-after-a-long-cut.md). The price of the first fix [has been cut](../design/kept-answers.md).

## What a tester tried

Linux's client lost the replies to a REMOVE, a WRITE and a RENAME, and sent them again after 163 s. Each took effect once: after `kill -9` of its front-end, and of all front-ends;
across a roll from 25d8cf4e with `shoal upgrade`; and from this build's front-end to one of 25d8cf4e. A death before `shoal upgrade` is not covered, and was not tried.

| Found | Fix | Test |
|---|---|---|
| A crash loop had writers refused. The sweep ignored the periods only from 85%, where writers are refused, and so held the fill there. An hour's notes of conditional changes never gave way | Both give way from 80% | `WhatIsKeptForLateCopiesGivesWayBeforeWritersAreRefused` |
| `shoal recover` ended all sessions and recorded no period, although hard mounts wait out just such outages | It records one | `ARecoveryKeepsTheIDsOfTheLastChanges` |
| After a recovery from before `shoal upgrade`, the answers in the older form were not looked for | The recovery dates the feature | `ARecoveryFromBeforeAnUpgradeDatesLateResends` |
| A stored warning of an existing file has the form of an id, so it could last a day, and let an older Linux skip `O_TRUNC` | Its reader checks its age | `ADeathDoesNotProlongAWarning` |

The first was measured on eight drives of 256 MiB that were 72% full. Four clients made and removed about 50 directories a second, and a front-end was killed every 25 s.
Before the fix the fill reached 85% after five minutes, and 787 calls got ENOSPC in the next 90 s. With it none did, and the fill was 83.8% and still creeping up.
From 78% full the same load is refused with the fix too, since two minutes of its tombstones take the rest. The price is that RESEND1 begins at 80%, and not at 85%.

**Left.** A directory that was emptied near a death keeps its tombstones for a day: with 15,000 of long names, a listing took about 0.2 s on a busy machine.
By reading, a death also keeps, for up to a day, every later entry or chunk whose ids have spilled, since only the last spill is dated. And a client that repeats its xids has an id from such a period honoured for a day.
