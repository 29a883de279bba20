# TARDY3: a PUT that signed its `Expect` header got 403 through the shipped balancer

**How it showed.** It got `SignatureDoesNotMatch`, and 200 straight from a front-end. Found by the tester of the fix of [DOOR2](door2-balancer-cuts-slow-downloads.md), which caused it, on real processes.

**Cause.** HAProxy now answers `Expect: 100-continue` itself, and takes the header out.

**Fix.** An `Expect` that is signed but absent counts as `100-continue`, which is the only value that HTTP gives it.

**Test.** `internal/s3/sigv4`: `ASignedExpectHeaderMayHaveBeenTakenOut`.

**Cost.** None.
