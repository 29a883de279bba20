# PULSE5: a rename onto a busy name could be refused for over 10 s

**How it showed.** Of 64 clients that renamed onto one name, on five overloaded cores, one took 12 s and 7 tries while others got through. Found by the second tester of the core. It is what [AUDIT8](audit8-renames-onto-one-name.md) left.

**Cause.** A name is replaced once in a few syncs, and each front-end had a queue of its own. A rename that has waited 350 ms is refused for any later one that has won, as promise 3 demands.
Those that were refused together came back together, and only as many as fit into 350 ms got through.

**Fix.** The renames of all front-ends go in the order of their stamps, so none meets a later one however long it waits. One that has rivals writes a *ticket* beside the directory, and waits until no earlier ticket is left (`fs/name_tickets.go`).
No rule of promise 3 changes. A ticket decides only the order, and those of a front-end that makes no progress for a second are thrown away.

| The slowest of 64 renames, in simulation with syncs of 2 ms, if a refused client sleeps 5 s | 4 front-ends | 16 front-ends |
|---|---|---|
| Without tickets | 16 s | 17 to 22 s |
| With them | 0.9 to 1.3 s | 1.3 to 1.5 s |

Those are the runs with no refusal. In about a third, a few renames were refused once while the queue first formed, and so took up to 7.1 s. In the audit's part `crowd`, on real processes, the slowest took 1.2 s, and none was refused.

Two earlier attempts failed: to end at once the turn of a rename that will be refused (27 s, against 22), and to delay refusals at random (16 s).
A rename cannot give way as a PUT does: a reader could see its source outlast the rename that is said to have replaced it.

**Tests.** `internal/fs`: `RenamesOntoOneNameDoNotStarveClientsThatSleep`, `RenamesOntoOneNameThroughManyFrontendsDoNotStarve`, `TheTicketsOfALostFrontendHoldARenameUpOnlyBriefly`.

**Cost.** A rename onto a name that was replaced in the last 2 s takes two more reads. One that has rivals takes two more swaps, and reads up to 1,000 times a second while it is its front-end's first.
In three runs of `shoal bench replace` on four cores, the name was replaced 150 to 157 times a second, against 169 to 273. The slowest rename took 0.2 s, against 1.6 to 3.1 s. A front-end that is lost with tickets holds that name up for a second. Other changes to the name, and front-ends of earlier builds, take no tickets, and still have the waiting renames refused: see [WAKE1](wake1-tickets-against-a-rival-with-none.md).
