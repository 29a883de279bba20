# LOG18: two access keys can hold a part of a front-end's memory

**Found by** the review of 613619b0.

**Cause.** [The limit](../design/admission.md) is for each key. Two can hold the whole of one share, for as long as each transfer moves 128 KiB a second.

**Fix.** [A client's bound is a multiple of what it leaves free](../design/memory-of-limited-projects.md).

**Test.** `TwoClientsLeaveRoomInAShareForAThird` in `internal/flow`.
