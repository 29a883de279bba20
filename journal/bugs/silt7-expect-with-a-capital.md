# SILT7: a signed `Expect: 100-Continue` got 403 through the shipped balancer

Seen by the tester of the fix for [TARDY3](tardy3-signed-expect.md), of which it is what was left. It happened every time.

**Cause.** HAProxy takes the header out, and the front-end supplied only the spelling `100-continue`.

**Fix.** It tries the other spelling too. Any further one, such as `100-CONTINUE`, is still refused there.

**Test.** `internal/s3/sigv4`: `ASignedExpectHeaderThatWasTakenOutMayHaveHadACapital`. The case was run again through HAProxy.

**Cost.** Up to two more signatures are worked out for a request that signs `Expect` and fails the first two.
