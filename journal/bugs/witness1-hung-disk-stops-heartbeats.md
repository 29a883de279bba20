# WITNESS1: one hung disk with a copy of the map stopped every front-end

**Found by** the review of 613619b0.

**How it showed.** A witness's disk hung while its enclosure went on answering. Within seconds no session was serving, though six witnesses were well.

**Cause.** A round of heartbeats waits for three named readers, and only four rounds may be in flight. Every round that had named the hung witness kept its place.

**Fix.** A round gives up its place once a quorum has stored the beat. What is in flight is bounded by witness instead: one that owes four answers is sent no more.
The readers are those that owe least. A round still counts as heard only with three readers, since `MapForCommit` rests on that.

**Price.** A slow witness is sent fewer beats.

**Test.** `TestHungWitnessesStopNobodyServing` hangs the syncs of one witness, and then of two.

**What is left.** Pages that have a copy on the hung disk wait until its enclosure gives it up.
