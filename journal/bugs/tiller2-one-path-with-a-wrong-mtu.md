# TILLER2: one front-end behind a wrong MTU stopped a native mount's writers

The tester of the clients found it.

**How it showed.** The path to one of three front-ends dropped packets of over 1,400 bytes. After 80 s, 7 of 24 programs that each wrote a file still hung. With `write-behind` 14 did, since the stuck bytes also hold memory that others wait for.

**Cause.** Pings are small, so the front-end never seemed silent. The connection broke only after a minute. The probe was small too, so the front-end had a new link before the writes were sent again, and they chose it again.

**Fix** (`mount/pool`). It has two parts, and both apply only while the mount has another front-end.

1. A link is given up once TCP has sent the same bytes again five times, which takes 6 s or more. A front-end that is only slow to read closes its window, and causes no retransmission.
2. A front-end that has lost a link gets the next only if it answers a NULL that is padded with 10 KiB. Front-ends already ignored such bytes.

All 24 programs now end after 8 to 10 s.

**Tests.** `internal/mount/pool`: `WritesLeaveAFrontendThatGetsNoLargePackets`, `AFrontendThatGetsNoLargePacketsIsBetterThanNone`. `test/lan`: `AMountLeavesAFrontendBehindAWrongMTU`, which needs `-long`.

**Cost.** One more round trip, of 10 KiB, before a front-end that has failed is used again. Up to four system calls a second for each link that owes an answer. No format or protocol changes.

## A path that loses only large replies

That probe passed. Each read that went there waited until the front-end reset the connection, after about 5 s, and was then served by another.
14 of 24 readers of 16 MiB had not ended after 40 s.

Two fixes for that were weighed, and not tried. The only call that surely has a large reply asks for the attributes of a hundred files, and thousands of mounts would send it to each front-end that restarts.
A growing pause before each new link would also keep mounts from a front-end that has only been restarted a few times.

**Fix.** The probe is now a procedure of the front-ends' own program, whose reply is padded too.

**Test.** `test/lan`: `AMountLeavesAFrontendWhoseLargeRepliesAreLost`.

**Cost.** 10 KiB more in that reply. The probe no longer asks for the list as well, which saves a round trip.
