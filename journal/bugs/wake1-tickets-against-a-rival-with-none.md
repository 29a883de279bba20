# WAKE1, WAKE3: tickets stopped the renames onto a name that was also put, or that a slow front-end queued for

**How it showed.** The tester of the fix for PULSE5 found both, on real processes. With slow drives and one client that put the name, 32 clients made 1 or 2 renames in 20 s, where they had made 70 to 131 without tickets (WAKE1).
And one front-end that was stopped for 98 ms in every 100 made the renames of healthy ones wait 6 to 7 s, and not 1 s (WAKE3).

**Cause.** In a queue every rename is overdue, so the stamp of a rival that takes no ticket refuses them all. And the patience with a session began again at each of its tickets.

**Fix.** A session whose renames keep being refused in spite of their tickets lets them race, as they did before there were tickets, until the cluster's clock next reaches a multiple of 8 s. All sessions then try the queue again together.
One wave of refusals is not enough. That was tried, and the few that come while a queue first forms brought PULSE5 back in one run of thirty.
A session's tickets now have one second of patience between them, beyond the time for their swaps.

The tester's runs then made 212 renames, and the slowest through a healthy front-end took 1.3 s. Each was run once.

**Tests.** `internal/fs`: `PutsOfABusyNameDoNotStopEveryRenameOntoIt`, `TheTicketsOfASlowFrontendHoldARenameUpOnlyBriefly`.

**Cost.** A slow front-end loses its places, so its own renames are refused more often. Names whose hashes collide race together. No format changes.

**The second fix.** A race is unfair, so while such a rival kept on, some clients were refused again and again. Now a put that finds tickets for its name joins the queue, and the races have been deleted.
In virtual time, 64 clients make about 300 renames in 64 s among puts, and none is refused for as long as a second. `PutsOfABusyNameStarveNoRenameOntoIt` checks that.
A put of a key that was replaced in the last 2 s reads one more page, to look for tickets. If it finds any, it takes as long as the queue.

A [head start](../design/head-starts.md) for the renames was tried first. Some were still refused for over 30 s.
