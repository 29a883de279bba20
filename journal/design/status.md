# What "healthy" means, and how status knows

*2027-01-04, extended on 2027-01-05. In force,* but the health of data now comes from [the front-ends' reports](watching.md#status).
`shoal status` says "healthy" only if the cluster serves and could lose any two more drives. It looks at the hardware again after it has read
the rest, and discards what it read if a drive has changed meanwhile.

Commits: d08c0a1 built status, and ecf11c8 made it keep looking while it reads. c6ac600 told unavailable from damaged, 3a87e87 mended fsck, and
6c8090a has the reports and slow requests.

Scripts wait for `shoal status` to succeed and then break two more drives. A false "healthy" therefore
loses data, and a "degraded" that never ends hangs them.

**Meaning.** A cluster is healthy if it serves, both paths to each live enclosure work, and any two drives can be lost.
Hardware that is dead but has been rebuilt elsewhere only causes a notice, as does a dead front-end. The alternative, to stay
degraded until someone replaces the drive, makes the verdict useless for the question that it is asked.

**Evidence.** The first version probed the enclosures once, and then read the segments' records.

- Run just after `rm -r` of two drives, it showed 12 of 12 drives beside a capacity of 24 GiB instead of 28: the
  loss was noticed between its two looks. An idle enclosure checks its files every 100 ms and status took 84 ms,
  so it could as well have missed the loss altogether.
- It now looks again, at least 300 ms after it began, and discards what it read if any drive has changed.
- That second look was at first skipped when the read failed. `TestStatusFollowsTheClusterDown` caught it on a
  loaded machine: with no front-end to mend the map, status waited 20 s and then reported the drive as up.
  Now it keeps looking while it reads.

It has since stopped reading the segments' records, and [adds up the front-ends' reports](watching.md#status).

**Wrong guesses.** We thought that a front-end could be told from a command-line tool by the note in its heartbeat. But just after
`shoal up --frontends 80`, status counted 79. We also thought that one probe measures a clock well enough to call a cluster
degraded. Clock skew now only causes a notice. If it is large enough to matter, front-ends stop serving, and status reports that.

**With an enclosure down,** status took 4.4 s. A new link needs 1.1 s to give up on one, and status made new links four times, one after
another. It now keeps them between its looks, and joins the cluster while it takes the first look. That takes 1.2 s, in three runs of each.

**Rates.** Front-ends do not talk to each other, so each puts its rates and a latency histogram into its
heartbeat. Histograms can be added together, which percentiles cannot. The buckets double, so the p99 is good to a factor of two.

**Unavailable or damaged.** With three drives hidden, status said "damaged", and their return cured it. It had taken a
drive that its enclosure reports lost for one that is gone, but the enclosure keeps trying to reopen it. Now the verdict is
"damaged" only when no drive is left to wait for. The price: three drives that really are dead count as unavailable until
they have been replaced.

**fsck** waited in silence, and at 80 front-ends was stopped unfinished after 25 s. It read 4 segments, 64 pages and 64
chunks at a time. It read the ledgers of free pages, and the segments that back-references name, one by one. Now it reads 32, 512 and 512 at a time,
and nothing one by one. So a check of
20,000 files on 24 simulated enclosures 1.2 ms away takes 1.1 s instead of 5.7 s
(`go test ./internal/fsck -run Distant -large -v`; virtual time, so round trips only). One process still reads every
byte, so on a large cluster its own link is the limit. It now shows progress, and if progress stops it makes the same checks as status, to say what it is waiting for.

**Slow requests** (2027-01-05, in use). Status could say "healthy" while writes went unanswered for a minute, since its only
figure for latency came from requests that had ended. Now a front-end that has kept a request waiting for 5 s says so in its
heartbeat, with the number of requests that wait in each of five places, and the cluster counts as degraded. There were three ways to find out where requests wait.

- *Following each request,* through its context, would be exact. But requests share stripes and swaps, which run under
  the session's context, so the layer that knows why it waits does not know for whom.
- *Sampling stacks* costs nothing until something is slow, but goes wrong in silence when a function is renamed.
- *Counting* is what package `delay` does: there is one counter for the requests that started in each second, and one for each place of waiting.
  It says where most wait, and not where one request spent its time. A request with one wait costs 170 ns when four cores do nothing else
  (`go test ./internal/delay -bench .`, on a busy machine).

The time in a front-end's queue for memory and the time of serving are measured apart, so 4 s of each goes unreported.
