# LIMIT19: the shipped Kubernetes file silently turned off a guard against held requests

Found by the review of 613619b0, by reading. Without [the filter on a quiet socket](surf1-large-packets-are-lost.md), 16 of 95 abandoned PUTs had undone newer data.

**Cause.** Recent kernels keep such filters for `CAP_NET_ADMIN`. The Kubernetes file dropped every capability, and a front-end did without the filter and said nothing.

**Fix.** A front-end tries a filter when it starts, and refuses to serve beyond loopback if that fails. The Kubernetes file runs it as root and adds the capability.

**Price.** That namespace needs the Pod Security level `privileged`. The file has still not been run on Kubernetes.

**Tests.** `TestAFrontendThatMayNotFilterServesOnlyLoopback` and `TestTheShippedKubernetesFrontendsMayFilterTheirSockets` in `cmd/shoal`. The marked test of `test/lan` that ran a front-end without the capability has gone, since none starts.

## SYN cookies

The first fix left a connection that was made by a SYN cookie with no filter, since the kernel keeps no first sequence number for it. So a flood of connections turned the guard off.
Those that came while a front-end was still joining its cluster had none either, since it asked for SYNs to be kept only afterwards.

**Fix.** The NFS and S3 ports reset such a connection as they accept it, unless it comes from their own machine. They keep SYNs from the start. Where cookies are always on, a front-end that serves beyond loopback refuses to start.

**Price.** While a port's queue of handshakes is full, new clients are reset, and must connect again. So is one whose SYN has an extension header of IPv6.

**Tests.** `internal/arrival`: `AConnectionThatCanHaveNoSieveIsResetUnlessItIsOnLoopback`, `OnlySYNCookiesForEveryConnectionFailTheCheck`.

The resets at first left no trace. `shoal_arrival_cookie_resets_total` now counts them.
