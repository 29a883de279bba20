# MIRE1: requests wait for a slow enclosure after a power cut

It is open. Seed 12045001506 of the simulation found it, at c342917a.

    scripts/open-bugs.sh MIRE1

**How it shows.** The link of one enclosure of four is throttled to 256 KiB/s. The power is cut, one of that enclosure's drives rots, and a drive elsewhere is rolled back.
The restart ends the enclosure's avoidance, and three seconds later it is avoided again. From then on no client has an answer for 90 to 95 s, while the map changes five times.
Each request then ends rightly. The simulation allows 90 s.

The run also reports a history with no legal order. That follows from the first failure: the client of `put 29` had stopped, so the put is not in the record, but a later get rightly reads it.

**Cause.** It has not been established.
