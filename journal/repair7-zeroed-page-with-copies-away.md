# REPAIR7: a zeroed page passes for a blank one while its other copies are away

**Still open.** It is what is left of [REPAIR1](repair1-replaced-copies.md). The model check found it, and its author confirmed the first form in simulation.

**How it shows.** Two members are silent, and have been replaced. The page's header on the third turns to zeros, with no restart and no error. Every member is then blank, so the page reads as never written.
If the rebuild ends before an absentee returns, their copies are given up. In the model, a mender's reservation over a garbled header has the same effect, if both outages begin during the mend.

**A fix to try.** The cell's mark lies elsewhere on the drive, and shows that it was written. While a group has an absentee, a reader that finds only blanks could check the Full members' marks, and wait if one is set.

**Test.** `internal/cell`: `AZeroedPageIsNotTakenForBlankWhileItsOtherCopiesAreAway`, which is marked as expected to fail.
