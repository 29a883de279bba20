# PLUG2: a torn append was acked when a front-end was killed. It was a gap in the fix of LIMIT9

**Found by** the tester of the clients, about once in 60 kills.

**Cause.** A part that is sent again is answered with the file's present size. The mount took that for the part's end, and so missed what another machine had appended meanwhile.

**Fix.** After such an answer the mount reads the bytes back from where the part must lie. If they differ, or it may not read them, the append fails.

**Test.** `AnAppendWhoseReplyIsLostIsWholeOrFails`.
