# PULSE5: a rename onto a busy name can still be refused for over 10 s

**How it showed.** Of 64 clients that renamed onto one name, on five overloaded cores, one took 12 s and 7 tries while others got through. Found by the second tester of the core. It is what [AUDIT8](audit8-renames-onto-one-name.md) left.

**Cause.** A name is replaced once in a few syncs, and each front-end has a queue of its own. A rename that has waited 350 ms is refused for any later one that has won, as promise 3 demands.
Those that were refused together come back together, and only as many as fit into 350 ms get through.

**Still open.** Two fixes were tried in simulation, with 64 clients, 4 front-ends and syncs of 2 ms, for 20 s.

| The slowest rename, if a refused client | Sleeps 0.1 s | Sleeps 5 s |
|---|---|---|
| As it is | 4.2 s | 22 s |
| A rename that will be refused ends its turn at once | 4.0 s | 27 s |
| Refusals are delayed at random, by up to 4 s | 10.3 s | 16 s |

A rename cannot give way by itself, as a PUT does: a reader could see its source outlast the rename that is said to have replaced it. It could in the very transaction of a younger rename of its own front-end,
which would then remove all their sources at once. That has not been built. It would put several callers' rights, op ids and stamps into one transaction.

**Test.** `internal/fs`: `RenamesOntoOneNameDoNotStarveClientsThatSleep`, which is marked as expected to fail.
