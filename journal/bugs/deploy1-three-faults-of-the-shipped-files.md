# DEPLOY1: three faults of the files in deploy/

All three were found by a review of b52cb85 from outside.

## Slow drives closed the balancer

**How it showed.** With every fsync delayed by 10 s, 21 of 30 GETs through the shipped HAProxy got 503. Direct ones took under 20 ms.

**Cause.** [The fix for a drain](edge7-balancer-cuts-a-drain.md) had `/healthz` say 404 for slow drives too, and that half was never run. The witnesses are
slow for all front-ends at once, so the balancer had none left for a new connection. A Kubernetes Service would have emptied likewise.

**Fix.** `/healthz` says 200 while only the drives are slow, just as the front-end keeps its ports open. 404 means a drain, and nothing else.
Backup servers in haproxy.cfg would have mended only that one balancer.

**Price.** A front-end whose heartbeats alone are slow draws new clients until the others evict it, after 5 s of silence, where it stopped after 3.
`shoal_frontend_serving` still falls to 0, so a cluster whose drives stay slow still pages.

**Test.** `TestSlowDrivesDoNotCloseTheBalancerButACutDoes`, in `internal/admin`.

## The Kubernetes file lacked `--behind-balancer`

A Service sends no PROXY header, so Linux's two tries at `O_CREAT` could [both get ESTALE](guest8-second-try-behind-a-balancer.md). The file now has the flag.
It has still not run on Kubernetes.

## A loop of crashes raised no alert

One alert needed ten minutes without a good scrape, and the other a counter that each new process sets to 1. `ShoalNodeRestarting` counts changes of the process's start time.
It covers enclosures and servers too, in whichever job they are scraped, by their `shoal_build_info`. `test/clients/alerts.sh` runs its case through `promtool`.
