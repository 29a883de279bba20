# ADMIN9: with drives of two sizes, `drain` foretold 73%, and left the cluster full

**How it showed.** One enclosure of four had larger drives. A small one was drained, as the estimate allowed, and PUTs then got 507. The tester of the operator's tools found it.

**Cause.** The estimate went by raw zones. But an enclosure takes at most two strips of a stripe, so most of the large drives could not be used.

**Fix.** It compares what the drives can hold before and after, as status works that out.

**Test.** `test/restart`: `ADrainForetellsTheFillWithDrivesOfTwoSizes`.

**Cost.** The estimate now counts narrower stripes too, so a small cluster must be emptier to give up an enclosure.
