# MIRE2: an avoided enclosure is given a third witness

It is [partly fixed](#the-fix-and-what-is-left). Seed 12078000497 of the simulation found it, in [the audit of 0ddf10a4](../runs/audit-of-the-features.md).

    scripts/open-bugs.sh MIRE2

**How it shows.** The link of one enclosure of four is throttled to 256 KiB/s, and it is avoided. Another is killed for 14 s.
After that one is back, the map does not change for over two minutes, until the run ends. So its drives stay out of use, a front-end cannot join, and a client has no answer for 90 s.
Front-ends log `cannot bring the map up to date`. No answer is wrong.

**Cause.** `pickWitness` takes the enclosure with the fewest witnesses, whether or not it is avoided. The three that were left had two each, and the slow one won the tie.
With three of the seven, it is in every quorum of five. The change that would readmit the drives, and move that witness away, was planned rightly. But each attempt outlasted `reconcileTimeout`.

## The fix, and what is left

Of enclosures with equally few witnesses, `pickWitness` now takes an avoided one last. That only breaks a tie, so the witnesses are spread as evenly as before.
The seed passes. Seed 12046000399, made to throttle, has the same story: in twelve runs its longest wait was 57 to 96 s before, and 14 to 27 s after.

An enclosure that has three witnesses before it slows down is still in every quorum. That takes a cluster in which only three are up.
The marked test shows that a fourth is then not taken back in 90 s. One that only stutters, for 850 ms at a time, held that up for 1.2 s at most.

In a trial, `watch` called `Reconcile` with no time limit, and the test's enclosure was back in 18 to 19 s, in four runs of four. So the limit throws away attempts that would have ended.
That is not in the product: an attempt holds the session's turn to propose, so one that kept failing to wipe a slab would shut out its other changes.
A fix must give up that turn between attempts, and still warn when there is no quorum.
