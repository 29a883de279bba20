# MIRE2: an avoided enclosure is given a third witness

It is open. Seed 12078000497 of the simulation found it, in [the audit of 0ddf10a4](../runs/audit-of-the-features.md).

    scripts/open-bugs.sh MIRE2

**How it shows.** The link of one enclosure of four is throttled to 256 KiB/s, and it is avoided. Another is killed for 14 s.
After that one is back, the map does not change for over two minutes, until the run ends. So its drives stay out of use, a front-end cannot join, and a client has no answer for 90 s.
Front-ends log `cannot bring the map up to date`. No answer is wrong.

**Cause.** `pickWitness` takes the enclosure with the fewest witnesses, whether or not it is avoided. The three that were left had two each, and the slow one won the tie.
With three of the seven, it is in every quorum of five. The change that would readmit the drives, and move that witness away, was planned rightly. But each attempt outlasted `reconcileTimeout`.

**Proposed fix.** Give an avoided enclosure a third witness only if no other can take it. In a trial, `pickWitness` ranked an avoided enclosure last once it had two.
The seed then passed, and the drives were readmitted 0.1 s after their return. No other test was run on that.
It leaves out an enclosure that has three before it is avoided, which `moveWitness` would have to relieve.
