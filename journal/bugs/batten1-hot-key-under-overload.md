# BATTEN1: under heavy overload, a change to a hot key is refused for as long as that lasts

**Still open.** It had been one of [the known limits](../../docs/operating.md#known-limits), with no test.

**How it shows.** In virtual time, each request waits for 400 ms in one front-end, while a file is written through another five times a second.
A WRITE, a truncation, a PUT and a DELETE of that file were each refused 300 times in 300. A PUT whose rivals were all PUTs got through, at its eleventh try.

**Cause.** This is the price of [promise 3](../../docs/promises.md#3-a-front-end-that-wakes-overwrites-nothing-newer). After 350 ms a request's client may have given it up, and the newer change may be its successor. Each repetition is a new request, and waits as long.

**No fix was tried.** A longer grace would widen [KNOWN1](known1-grace-of-a-held-request.md), which loses data. Renames onto one name take tickets, and wait their turn. To do that for every change would make each writer of a file look for them.

**Test.** `internal/fs`: `APutOfAHotKeyGetsThroughAnOverloadedFrontend`, which is marked as expected to fail.
