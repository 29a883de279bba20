# Each stripe chooses its columns

2027-01-10. In use, with the feature `columns`.

A stripe skips the enclosures that have a backlog, and is coded k+2 over the rest. `internal/stripe/columns.go` has the format and its three rules, and `backlog.go` the choice.
[Stand-ins](columns-stand-ins.patch) were the design that lost.
