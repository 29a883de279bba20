# BERTH1: anybody could report a reboot through the balancer

**Found by** a tester of the fixes of 613619b0, as a lead. A Go test confirmed it. It was not run through a real HAProxy.

**How it showed.** A report that came over TCP from the balancer's address released the locks of the host that it named.

**Cause.** A report is believed for the locks that were taken from its own address, and behind a balancer that is everybody's. The shipped HAProxy has forwarded port 111 since LIMIT5's fix.
It needed an export that admits the balancer's address with `--any-port`, and a report that was made by hand, since Linux sends datagrams.

**Fix.** With `--behind-balancer`, which locks there need, a front-end ignores a report that comes by TCP.

**Price.** A client that reaches such a front-end directly, and reports by TCP, keeps its locks until they are broken.

**Test.** `internal/nfs`: `AReportOfARebootThroughABalancerReleasesNothing`.
