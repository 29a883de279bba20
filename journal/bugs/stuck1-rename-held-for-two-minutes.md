# STUCK1: a rename is held for two minutes after a front-end was frozen

It is open, and has no known cause. The audit's `TestLeasedDirectoriesAreCurrent/as_built` showed it, with `-audit -faults.seed 4242`, on builds after 613619b0.

**How it shows.** A front-end is frozen until it is evicted. One NFS RENAME that arrives about a second into the freeze is then held by each front-end that it is sent to, until its client hangs up.
Other requests go on, and status is not healthy. In the run whose logs were kept, it succeeded 126 s after it was first sent. In the other, a client had no answer for three minutes. No answer was wrong.

**How often.** In 2 of 8 runs that got that far. Four runs of 613619b0 did not show it, which is too few to say whether it is new.

**Guesses.** Two minutes is the life of a tombstone, so the rename may wait for a record that the frozen session left, until the sweep drops it. It is probably the test's rename of a leased directory.
Reading the code of mount leases, tickets and head starts found nothing.

**Next.** Repeat that test until a front-end logs a rename with `in_cluster` of 8 s, and then take `/debug/pprof/goroutine` from each.
