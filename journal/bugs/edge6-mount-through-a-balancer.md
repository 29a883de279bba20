# EDGE6: a native mount whose export admitted only a balancer was refused

**How it showed.** The export named the balancer's address alone, and the client could also reach the front-ends. The mount failed, or its programs got EACCES while a front-end was killed. Found by the review of 7fcd523.

**Cause.** The mount learns the front-ends' own addresses, and those refused it. An address that refuses takes calls when no other can, so that programs learn of an export that has been withdrawn.
That was so before the balancer's link had been made, and each time that it broke.

**Fix.** A refusal counts only from an address that the mount was given, or that has admitted it before. Any other is taken for unreachable, so calls wait for the balancer.

**Tests.** `internal/mount/pool`: `NoCallGoesToAFrontendThatHasNeverAdmittedTheMount`. `test/lan`: `AMountWorksThroughABalancer`, with HAProxy.

**Cost.** If an export is withdrawn while every address that the mount has used is down, its calls wait instead of failing.
