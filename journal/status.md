# What "healthy" means, and how status knows

Scripts wait for `shoal status` to succeed and then break two more drives. A false "healthy" therefore
loses data, and a "degraded" that never ends hangs them.

**Meaning.** Healthy is: it serves, both paths to each live enclosure work, and any two drives can be lost.
Hardware that is dead but has been rebuilt elsewhere is a notice, as is a dead front-end. The alternative, to stay
degraded until someone replaces the drive, makes the verdict useless for the question that it is asked.

**Evidence.** The first version probed the enclosures once, and then read the segments' records.

- Run just after `rm -r` of two drives, it showed 12 of 12 drives beside a capacity of 24 GiB instead of 28: the
  loss was noticed between its two looks. An idle enclosure checks its files every 100 ms and status took 84 ms,
  so it could as well have missed the loss altogether.
- It now looks again, at least 300 ms after it began, and discards what it read if any drive has changed.
- That second look was at first skipped when the read failed. `TestStatusFollowsTheClusterDown` caught it on a
  loaded machine: with no front-end to mend the map, status waited 20 s and then reported the drive as up.
  Now it keeps looking while it reads.

Wrong guesses: that a front-end could be told from a tool by having a note in its heartbeat (just after
`shoal up --frontends 80`, status counted 79), and that one probe measures a clock well enough to call a cluster
degraded. Skew is only a notice; if it matters, front-ends stop serving, and status says that.

**Rates.** Front-ends do not talk to each other, so each puts its rates and a latency histogram into its
heartbeat. Histograms add up; percentiles would not. The buckets double, so the p99 is good to a factor of two.
