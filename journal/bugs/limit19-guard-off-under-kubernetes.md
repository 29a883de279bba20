# LIMIT19: the shipped Kubernetes file silently turned off a guard against held requests

Found by the review of 613619b0, by reading. Without [the filter on a quiet socket](surf1-large-packets-are-lost.md), 16 of 95 abandoned PUTs had undone newer data.

**Cause.** Recent kernels keep such filters for `CAP_NET_ADMIN`. The Kubernetes file dropped every capability, and a front-end did without the filter and said nothing.

**Fix.** A front-end tries a filter when it starts, and refuses to serve beyond loopback if that fails. The Kubernetes file runs it as root and adds the capability.

**Price.** That namespace needs the Pod Security level `privileged`. The file has still not been run on Kubernetes.

**Tests.** `TestAFrontendThatMayNotFilterServesOnlyLoopback` and `TestTheShippedKubernetesFrontendsMayFilterTheirSockets` in `cmd/shoal`. The marked test of `test/lan` that ran a front-end without the capability has gone, since none starts.

**Left.** A connection that was made with a SYN cookie still has no filter. To close those would shut every client out where cookies are always on.
