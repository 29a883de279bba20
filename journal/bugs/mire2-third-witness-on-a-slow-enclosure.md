# MIRE2: an avoided enclosure is given a third witness

It is fixed. Seed 12078000497 of the simulation found it, in [the audit of 0ddf10a4](../runs/audit-of-the-features.md).

**How it shows.** The link of one enclosure of four is throttled to 256 KiB/s, and it is avoided. Another is killed for 14 s.
After that one is back, the map does not change for over two minutes, until the run ends. So its drives stay out of use, a front-end cannot join, and a client has no answer for 90 s.
Front-ends log `cannot bring the map up to date`. No answer is wrong.

**Cause.** `pickWitness` takes the enclosure with the fewest witnesses, whether or not it is avoided. The three that were left had two each, and the slow one won the tie.
With three of the seven, it is in every quorum of five. The change that would readmit the drives, and move that witness away, was planned rightly. But each attempt outlasted `reconcileTimeout`.

## The first fix

Of enclosures with equally few witnesses, `pickWitness` now takes an avoided one last. That only breaks a tie, so the witnesses are spread as evenly as before.
The seed passes. Seed 12046000399, made to throttle, has the same story: in twelve runs its longest wait was 57 to 96 s before, and 14 to 27 s after.

An enclosure that has three witnesses before it slows down is still in every quorum. That takes a cluster in which only three are up.
A fourth was then not taken back in 90 s. One that only stutters, for 850 ms at a time, held that up for 1.2 s at most.

## The second fix

The review of 613619b0 confirmed that the fixed limit of 5 s threw away attempts that would have ended. It now doubles whenever it runs out, up to 160 s (`pace.GrowingLimit`).
That covers every change that a session makes by itself, and a front-end's attempts to join, from 10 s up to 80.

That alone left the test unsteady. A proposal through the slow witness takes far longer than the 60 ms that rivals allowed it, so proposers kept outbidding each other.
A rival's patience is now eight times its own quickest look at the witnesses, and doubles with each round that is outbid within one epoch.

**Price.** In a long outage, the warnings that the map cannot be changed, or joined, come less often. A proposer that dies beside a slow witness holds the others up for longer: 20 s at most.

**Tests.** `TestTheMapChangesThoughASlowEnclosureHasThreeWitnesses` has lost its mark. `TestProposersDoNotOutbidEachOtherBesideASlowWitness` is new.
