# LOG37: under overload, a client that keeps changing front-ends can be refused for a minute

**Found by** the review of 613619b0.

**Cause.** Each front-end counts a client's refusals alone, so such a client earns no [head start](../design/head-starts.md).

**It is open.** No fix has been built.

**Marked test.** `TestASlowChangeToAHotFileGetsThroughChangingFrontends` in `internal/fs`.
