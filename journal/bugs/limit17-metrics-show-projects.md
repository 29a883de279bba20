# LIMIT17: /metrics showed every project to anybody

**How it showed.** The review of 613619b0 read that the shipped files open the admin port to the network, where `/metrics` had the projects' paths and sizes, with no password.

**Fix.** Those series go only to a request that the dashboard would let in. All others stay open, so that a scraper without the token loses no alert on the cluster's health.

**Test.** `internal/admin`: `TestOnlyOperatorsSeeTheMetricsOfProjects`.

**Cost.** Prometheus needs the admin token for the alerts on projects.
