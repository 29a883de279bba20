# LIMIT3: after a cut of 150 s, Linux's resent REMOVE and WRITE destroyed newer data

Found by the review of 613619b0. The replies to both calls were lost in the cut. Linux's `hard` mount sent them again when it ended.

**Cause.** Receipts last two minutes, and Linux resends for ever. Nothing in a call says how old it is.

**Fix, in part.** A front-end lists the changes that it has answered on each connection of Linux, back to 10 s before that connection's last call. When the connection ends, it stores them for a day,
unless it was made to reconnect and has hung up in turn, and so [seems to have had them all](wire5-hang-up-of-a-proxy-believed.md). A change that the break has interrupted counts if its receipt is there.
Answers that cannot be stored stay in memory, and the next session stores them. The tester of NFS pointed out that a cut of the front-end's own link needs that.
The first 4,096 calls of a connection look for such an answer before they run. The records have an old form, so no feature is needed.

**Not chosen.** Longer lives for all receipts would keep every tombstone too. A refusal cannot be aimed: the first WRITE after an idle mount has reconnected looks like a resent one.

**Price.** One more read for each change among those first calls, and up to 1,024 small records for a day after each connection. **Tests.** `TestLinuxsCallsTakeEffectOnceHoweverLongItWasCutOff` and `TestLinuxsCallTakesEffectOnceThoughItsFrontendHasLostItsSession` in `test/stale`.

**Left.** A call can still take effect twice if its client is away for over two minutes, and one of these holds too:

- Its front-end died before it could store the answers, or is still cut off, or was cut off before it learned that the change had taken effect. A mount of a floating address or of a balancer goes elsewhere within seconds, and so is not away.
  The mend would be to keep all receipts from a session's last seconds. That was not tried: they are dropped in five places, and could be millions.
  `TestLinuxsCallTakesEffectOnceHoweverLongItsFrontendIsDead` shows this, and is marked.
- Metadata was so full that only deletes were served, and the call is sent to another front-end.
- The client is away for over a day, or is not Linux.
