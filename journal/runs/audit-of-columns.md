# The audit of columns and the work beside it

Somebody who wrote none of the code ran the audit on ec8ec184, and again on e52bb400, which has the later fixes and shedding.
Two to four parts ran at once, on six cores that were shared with other work. No part was repeated on one build with the same seed and shape.

**No loss and no wrong answer** in 784,711 operations. 205 of the 299 promises were checked. Five were reported broken, by two events in `grants`:

| Reported | What happened | Judgement |
|---|---|---|
| P231 | CreateBucket took the name `shoal`, beside the host `shoal.test` | The check is stale. [The last audit](last-testers-and-audit.md#changes-to-the-audit) had changed it, and this copy lacks that change |
| P28, P35, P221, P222 | A key had expired, and its first attempts met a dead front-end. Its retries then got 503 for 100 s, until the audit gave up | [The manual](../../docs/s3.md) says that a retry gets 503 in place of 403 for two minutes. That sentence was there at 25d8cf4e, and `internal/s3/withdrawn.go` has not changed. It was not reproduced on that build, nor was the 403 after two minutes seen |

## Runs

The last column is `shoal_stripe_skipped_bytes_total`, read every two seconds, so it is a lower bound.

| Build | Seed | Part | Enclosures | Operations | Faults | MB skipped |
|---|---|---|---|---|---|---|
| ec8ec184 | 81147 | `drives` | 5 | 32,758 | 22 | 2.3 |
| ec8ec184 | 81147 | `hardware` | 5 | 31,227 | 14 | 1.0 |
| ec8ec184 | 81147 | `stale` | 4 | 35,043 | 9 | 0.0 |
| ec8ec184 | 81147 | `frontends` | 4 | 34,487 | 25 | 0.0 |
| ec8ec184 | 81147 | `races` | 4 | 26,452 | 306 | 0.0 |
| ec8ec184 | 81147 | `held` | 4 | 18,948 | 11 | 0.0 |
| ec8ec184 | 81147 | `chaos` | 4 | 33,361 | 62 | 13.5 |
| ec8ec184 | 81147 | `slow` | 4 | 8,817 | 6 | 0.2 |
| ec8ec184 | 81147 | `full` | 4 | 58,483 | 4 | 0.0 |
| ec8ec184 | 81147 | `teams` | 5 | 5,679 | 31 | 0.3 |
| ec8ec184 | 81262 | `s3` | 4, TLS | 253 | 0 | 0.0 |
| ec8ec184 | 81262 | `nfs` | 4, TLS | 1,509 | 2 | 0.0 |
| ec8ec184 | 81147 | `drives` | 9, stuttering | 28,682 | 22 | 16.2 |
| ec8ec184 | 81147 | `chaos` | 9, stuttering | 22,466 | 95 | 20.7 |
| e52bb400 | 81147 | `heirlooms` | 5 | 3,670 | 10 | 0.0 |
| e52bb400 | 81147 | `instants` | 5 | 5,813 | 32 | 0.6 |
| e52bb400 | 81262 | `beyond` | 4 | 21,711 | 25 | 5.0 |
| e52bb400 | 81262 | `calls` | 4 | 145 | 10 | 0.0 |
| e52bb400 | 81262 | `chaos` | 5, TLS | 18,731 | 73 | 3.1 |
| e52bb400 | 81262 | `copies` | 4 | 14,007 | 21 | 0.9 |
| e52bb400 | 81262 | `crowd` | 4 | 63,692 | 2 | 0.0 |
| e52bb400 | 81262 | `cutoff` | 4 | 48,329 | 21 | 0.1 |
| e52bb400 | 81262 | `drives` | 9, stuttering | 29,001 | 22 | 12.3 |
| e52bb400 | 81262 | `frontends` | 4 | 31,888 | 25 | 0.0 |
| e52bb400 | 81262 | `grants` | 4 | 9,498 | 52 | 0.0 |
| e52bb400 | 81262 | `held` | 4 | 18,948 | 11 | 0.0 |
| e52bb400 | 81262 | `mounts` | 4 | 16,311 | 15 | 0.0 |
| e52bb400 | 81262 | `operate` | 4 | 38,861 | 22 | 2.2 |
| e52bb400 | 81262 | `projects` | 4 | 29,441 | 6 | 0.0 |
| e52bb400 | 81262 | `races` | 4 | 23,935 | 314 | 0.0 |
| e52bb400 | 81262 | `sleeper` | 4 | 3,734 | 2 | 0.0 |
| e52bb400 | 81262 | `slow` | 4 | 7,762 | 6 | 0.4 |
| e52bb400 | 81262 | `stale` | 4 | 35,043 | 9 | 0.0 |
| e52bb400 | 81262 | `sundries` | 4 | 1,282 | 7 | 0.0 |
| e52bb400 | 81262 | `teams` | 5 | 14,097 | 46 | 4.1 |
| e52bb400 | 81262 | `upgrade` | 4 | 10,647 | 30 | 0.0 |

In each run of `held`, one write that had been given up landed on newer data, from a front-end that was neither paused nor cut off. The audit counts that as legal.

## What this does not show

- These parts were not run, for lack of time: `programs`, `giants`, `pages`, `tight`, `quotas`, `frozen` and `names`. Nor was `power`.
- SEXTANT1, SEXTANT2, SEXTANT4 and SEXTANT5, which [the last audit](last-testers-and-audit.md) met, are still open. That they did not show here says nothing about them.
- Only `teams`, `instants`, `heirlooms` and `slow` had disks that can be slow or hang.
- No part is meant to make a front-end shed clients, and whether one did was not measured. `--shed-forcibly` was off.
- No part lasts long enough for an id's day, or for the hour after which holes are repacked in a lull.
- No violations were planted this time.

## Changes to the set-up

No check or limit was changed.

- Front-ends get `--s3-domain shoal.test`, and metrics are read with the admin token.
- Servers get `--trusted-network`, but for those of 25d8cf4e, from which `upgrade` starts, and the runs marked TLS.
- The runs marked stuttering have nine enclosures. Beside the part's own faults, one enclosure is stopped for 0.6 s in every 1.5 s, and every 15 s the next takes its turn.
- From those runs on, the drives' file system in memory may hold 9 GiB, and not 6.
