# FLASH5: a crowd of writers waited for minutes to hear that flash was full

**Found by** a tester of the drives, at 613619b0.

**How it showed.** Flash was full, and five small objects were deleted a second. Of 60 PUTs that came at once, the last had its 507 after 73 s. The promise is 30.

**Cause.** Each delete counts as progress, so every shortage had at least 6 s of patience. A refusal reaches only the few writes that have passed the front-end's gates, and the next few began another shortage.

**Fix.** Once a drought has lasted 30 s, a shortage that begins within 250 ms of a refusal is refused at once. Those writes were waiting behind it.

**Price.** While writers are being refused without a pause, after 30 s of that, one that comes just after a large delete is refused too, until cleaning has freed a segment.

**Test.** `TestACrowdBehindAGateIsToldInTimeThatTheClusterIsFull`.
