# SEC12: one key with two slow connections stopped every listing, completion and batch delete on a front-end

**How it showed.** Two XML bodies of unknown length held 54 of the 64 MiB for documents, for hours. An honest DeleteObjects of 1,000 keys waited for them, and everybody's listings waited behind it. Found by the review of 7fcd523.

**Cause.** One client could leave as little as 8 MiB of that share, while one request can cost 27. And padded chunk headers counted as progress, so the bodies never stalled.

**Fix.** One client gets half of that share at most. A document's bytes count as progress for only 3 s, so after 5 s it loses its connection if others wait for its memory.

**Test.** `internal/flow`: `OneClientLeavesRoomForAnothersLargestDocument`. `internal/s3`: `EndlessDocumentsMakeWay`.

**Cost.** One key has 31 listings in flight on a front-end at most, where it had 54. Its effect on speed was not measured.
