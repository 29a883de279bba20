# SEC1: anybody could run an enclosure or a server out of memory through its metrics port

**How it showed.** 400 connections each sent 1 MB of short header fields. An enclosure went from 27 MiB to 3 GiB in 3 s. Also, sixteen scrapers that did not read their answers blocked a front-end's `/metrics`. Found by the review of 7fcd523.

**Cause.** `serveMetrics` used a bare `http.Server`, with no bound on connections or on the memory of headers. The front-end's limit of sixteen scrapes in flight counted those that waited for their clients.

**Fix.** Every HTTP server of every role now comes from `flow.NewHTTPServer`, and listens through a `flow.Table`, as NFS and the portmapper do. Admin ports also bound a request's body and its answer.
Every role serves `/metrics` with `admin.MetricsHandler`: scrapes that wait together share one page, and hold nothing else while they are answered.
The fabric's ports keep their own bounds on strangers, in `wire.Serve`, which now also throttles the log of refused handshakes.

**Test.** `test/siege`: `StrangersAtTheMetricsOfEnclosuresAndServers`. `internal/admin`: `ScrapersWhoDoNotReadKeepNobodyOut`.

**Cost.** A scrape may wait 50 ms for the next page, which is no longer compressed.
