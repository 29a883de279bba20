# BATTEN1: under heavy overload, a change to a hot key is refused for as long as that lasts

**Fixed.** It had been one of [the known limits](../../docs/operating.md#known-limits), with no test.

**How it shows.** In virtual time, each request waits for 400 ms in one front-end, while a file is written through another five times a second.
A WRITE, a truncation, a PUT and a DELETE of that file were each refused 300 times in 300. A PUT whose rivals were all PUTs got through, at its eleventh try.

**Cause.** This is the price of [promise 3](../../docs/promises.md#3-a-front-end-that-wakes-overwrites-nothing-newer). After 350 ms a request's client may have given it up, and the newer change may be its successor. Each repetition is a new request, and waits as long.

**Fix.** A request that has been overtaken twice gets a [head start](../design/head-starts.md), so its third copy gets through. That needs the feature `head-starts`.

**Tests.** `internal/fs`: `APutOfAHotKeyGetsThroughAnOverloadedFrontend`, `ASlowChangeToAHotFileGetsThroughAtItsThirdTry`, `AHeadStartThatIsNeverUsedShutsNobodyOut`, `RanksThatAllRewriteOneFileAllEnd`.
