# A commit wait in place of margins

**The problem.** A session knows the enclosures' time to within half its best round trip, *d*. That is under 0.2 ms on a healthy network, and up to 50 ms on a starved front-end.
Two things must hold all the same. A held request must lose to a later one. And a client's next request must never look older than its last.
Margins gave the second at the price of the first: [ORDER4](../bugs/order4-doubt-between-own-requests.md) and [ORDER1](../bugs/order1-write-just-after-a-removal.md).

| Option | A request that A holds can undo one that came to B this much later | The same within A | A client is refused for its last request |
|---|---|---|---|
| Stamp early, cut off late, as before | 2*d*(A) + 2*d*(B) | 2*d*(A) | never |
| No margin | *d*(A) + *d*(B) | by a correction of the clock | when it changes front-ends, as [once seen](../bugs/known1-grace-of-a-held-request.md#the-end-of-the-grace) |
| Margins, but sign each stamp with its session | as before | wherever two stamps have been joined, which drops the signature | never |
| **Date by the latest that the time can be, and wait before the ack** | 2*d*(A) | never | never |

The last is Spanner's rule. The middle two were only reasoned. It alone also serves a tree's removal, which judges by ctimes, since the session has one clock for stamps and ctimes.
With stamps ahead of ctimes, finished writes would have looked half done.

**Corrections.** The clock used to jump, and a list of its falls widened each cutoff. But a later request could then get an earlier stamp, and a rise could reorder two that were started out of turn.
Now a correction changes only the future. To lose time the clock runs at half speed, since one that stood still would give two requests one stamp. A leap of over 200 ms still jumps, and refuses all that is in flight.

**The price.** The ack comes no sooner than 2*d* after the last reading, which is just before the swap. The swap is itself a round trip with a sync, so nothing waits unless round trips have become much quicker than the best probe.
That ends with the next probes. `shoal_txn_commit_waits_total` counts the waits. With *d* under 0.2 ms there are none.

**A wrong guess.** Each clock leaves 0.2 ms out of its doubt, since a change takes longer than twice that. At first the wait left it out too. But a commit that ends during the wait adds no time,
and the next request was refused. The wait now includes it.

**What it does not give.** A reader can see a change during its wait. If that reader at once replaces it through another front-end, it may be refused, and send it again. If it moves the tree into `.trash`, the file may be put back.
Both need the writer's clock to be ahead by more than those requests take.

**A slip that `test/stale` found.** The wait first followed every transaction, and went by the stamp of its last attempt, even a failed one. A directory's rename stamps ahead, and so slept away the time for its claim. Only a commit waits.
