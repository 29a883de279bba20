# LIMIT4, LIMIT5: the recommended mount missed replacements, and the printed one's locks excluded nobody

Found by the review of 613619b0. With `lookupcache=positive`, Linux opened the old version for 31 s after a file was renamed aside and replaced (LIMIT4).
`shoal up` printed a mount with `nolock`, and neither shipped balancer carried port 111 (LIMIT5).

**Cause.** The documents and files chose speed and ease, and warned of the price.

**Fix.** `lookupcache=none` is printed and recommended. Without a portmapper, `shoal up` prints only the native mount. The HAProxy and Kubernetes files carry port 111.

**Price.** A LOOKUP for each name in a path. It was not measured.

**Tests.** `TestUpPrintsOnlyMountsThatSeeNewFilesAndWhoseLocksExclude` and `TestTheShippedBalancerCarriesThePortmapper` in `cmd/shoal`.

**Left.** A server cannot see a mount's options, so one that is made with others behaves as before.
