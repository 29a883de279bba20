# GUEST3: after a reload of the shipped HAProxy, NFS clients hung for as long as their front-end was frozen

**How it showed.** Linux's client wrote through the balancer, which was reloaded, and its front-end was then frozen. It had hung for 150 s when the tester gave up, against 2 s with no reload. Found by the tester of real kernels' clients.

**Cause.** The old process keeps its connections until they close, which those of NFS never do. It runs no health checks, so it never cuts them loose.

**Fix.** `hard-stop-after 30s`. The clients then connect to the new process.

**Test.** `cmd/shoal`: `TheShippedBalancerEndsItsOldProcessAfterAReload` checks only the setting, since CI has no HAProxy. With HAProxy 2.6 and the case above, the client went on after 28 s.

**Cost.** An S3 transfer that is still running 30 s after a reload is cut, and its client must send it again. A front-end that freezes in those 30 s holds the old process's clients until they end.
