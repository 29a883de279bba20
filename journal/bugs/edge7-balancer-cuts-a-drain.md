# EDGE7: the shipped HAProxy cut the transfers that a stopping front-end would have finished

**How it showed.** Downloads of 6 s through the balancer were cut when their front-end got SIGTERM. Direct ones were finished. Found by the review of 7fcd523.

**Cause.** `/healthz` said 503 while the front-end drained, as for a failure, and HAProxy then closes its connections. It said the same while the drives were only slow.

**Fix.** In both cases, in which the front-end keeps its clients, `/healthz` says 404. With `http-check disable-on-404`, HAProxy then sends no new clients and cuts none.

**Test.** `internal/admin`: `ADrainingFrontendAsksTheBalancerToCutNobody`. `cmd/shoal`: `TheShippedBalancerLetsAFrontendDrain`. The case above was run again with HAProxy 2.6. The case of slow drives was not run.

**Cost.** A monitor that looks for 503 must now accept 404 too. One that looks for 200 needs no change.
