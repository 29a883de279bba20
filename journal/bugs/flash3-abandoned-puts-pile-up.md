# FLASH3: abandoned PUTs grew a front-end without bound

**Found by** the review of 613619b0.

**How it showed.** One enclosure's link had a third of the others' speed. Clients put small objects, timed out, and tried again. The front-end grew by 50 to 100 MiB a second, and new PUTs stalled long after the load had gone.

**Cause.** Stragglers do not count as in flight, so every write was sent at once. Only its client's memory bounded it. When the client left, the stripe kept a copy of the bytes, which counted nowhere.

**Fix.** A stripe counts as in flight again once any of its writers has left. Later writes then wait in the queue, where they are dropped if their clients leave too.

**Price.** While clients keep giving up, the pipeline is paced by the slowest link.

**Test.** `internal/stripe`: `WritesThatAreGivenUpDoNotPileUpBehindASlowDrive`.
