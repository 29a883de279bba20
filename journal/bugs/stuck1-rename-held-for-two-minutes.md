# STUCK1: a rename is held for two minutes after a front-end was frozen

It is open, and has no known cause. The audit's `TestLeasedDirectoriesAreCurrent/as_built` showed it, with `-audit -faults.seed 4242`, on builds after 613619b0.

**How it shows.** A front-end is frozen until it is evicted. One NFS RENAME that arrives about a second into the freeze is then held by each front-end that it is sent to, until its client hangs up.
Other requests go on, and status is not healthy. In the run whose logs were kept, it succeeded 126 s after it was first sent. In the other, a client had no answer for three minutes. No answer was wrong.

**How often.** In 2 of 8 runs that got that far. Four runs of 613619b0 did not show it, which is too few to say whether it is new.

**Guesses.** Two minutes is the life of a tombstone, so the rename may wait for a record that the frozen session left, until the sweep drops it. It is probably the test's rename of a leased directory.
Reading the code of mount leases, tickets and head starts found nothing.

**Tried.** It could not be made to show again, and so it has no marked test.

- Twelve more runs with that seed, on four busy cores, where the clients pause twice as long as on eight. One more run only froze front-ends, twelve times.
  Three of the thirteen failed at their unmount and nowhere else, while a script that looked for logs was walking through the mounts. None did once that was mended.
- 399 simulated runs, half of the test's renames of leased directories and half of its renames of files. In each, a front-end was paused after a random swap, and clients moved on as the test's do. No request took 14 s. Those leave out NFS, S3 and earlier faults.
- The kept answers of LIMIT3 are ruled out by reading: they are looked for only on connections that seem to be Linux's, and the test's client says that it is not.

The client's time-outs of 2, 4, 8 and seven times 16 s add up to 126 s. So the rename may have succeeded because a new attempt began, and not because something had just ended.
It need not be that of the leased directory either: the test's other clients rename files.

**Next.** Repeat that test on eight cores until a front-end logs a rename with `in_cluster` of 8 s, and then take `/debug/pprof/goroutine` from each.
