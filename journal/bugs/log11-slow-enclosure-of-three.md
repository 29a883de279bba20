# LOG11: three enclosures cannot get round a slow one

It is open. The review of the journal at 613619b0 reasoned that it must be so, since the simulation's slow seeds have at least four enclosures.

**How it shows.** After the fixes of [MIRE1](mire1-slow-enclosure-after-a-power-cut.md) and [MIRE2](mire2-third-witness-on-a-slow-enclosure.md), 360 slow seeds were run with three enclosures.
In four a client had no answer for 90 s. Each of those throttled the enclosure with three witnesses to 256 KiB/s. No answer was wrong.

**Cause.** Of seven witnesses in three enclosures, one enclosure has three, so it is in every quorum of five. Each change of the map and each heartbeat crosses its link. The four seeds were not traced further.

**Why it stays.** A smaller quorum would no longer outvote two old disks.

    scripts/open-bugs.sh LOG11
