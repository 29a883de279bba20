# PACK1: a merge that the packer had begun could never end

**How it showed.** `TestTheTreeIsAnOrderedMapWhileItIsPacked` stuck in about two runs of three. A run of all the tests found it.
The fix for [CORE9](core9-thinned-files-free-no-room.md) had caused it, and no release has it.

**Cause.** The packer froze a leaf of up to 13/16 of a page, because its left neighbour had that much room. If the neighbour then took one large record,
no split of it made room for the frozen leaf. Everybody who needed that leaf tried to finish the merge, for ever.

**Fix.** The packer freezes no more than a sparse leaf, as every other merge does. That fits beside the largest record.

**Test.** `internal/tree`: `AMergeEndsThoughItsNeighbourGrowsWhileItIsPacked`, which runs into its deadline without the fix.

**Cost.** Packing moves at most a quarter of a page in each step.
