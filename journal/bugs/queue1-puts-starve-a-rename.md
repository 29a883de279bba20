# QUEUE1: puts starved a rename onto their name

**Found by** CI, where `TestPutsOfABusyNameStarveNoRenameOntoIt` failed once in about 130 runs. The review of 613619b0 traced it.

**How it showed.** Among many renames and puts onto one name, a rename was refused for three laps of the queue, or 40 s.

**Causes,** both in `fs/name_tickets.go`.

1. A put noted that it had looked for tickets inside its transaction's body. If a hint was stale, the body ran again, and the put did not queue. Its stamp then refused all who waited.
2. Each ticket was allowed eight times one sampled swap. After a lucky sample, a healthy session's tickets were thrown away.

**Fix.** A put that finds tickets looks again in each attempt, until it has its place. A ticket is also allowed twice what the other sessions' last tickets took.

| In the review | Runs | Refused for over 5 s | Failed |
|---|---|---|---|
| Before | 72 | 14 | 1 |
| With the first cause fixed | 300 | 11 | 2 |
| With both | 210 | 2 | 0 |

A fourfold allowance cured it too, but let one slow front-end hold up all renames.

**Test.** That one, unchanged. Tickets decide only the order, so no data was at risk.
