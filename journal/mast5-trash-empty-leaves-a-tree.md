# MAST5: `trash empty` left items that `trash list` showed at the same path

A [lead](leads.md) that the tester of the operator's tools had found by reading. It was shown in virtual time.

**How it showed.** A part of a removed tree had been put back as `run.not-removed-*`. `shoal trash empty run` succeeded, and the rest of the tree was still listed under `run`, and took up room.

**Cause.** Listings and restores match the former path of such a tree too. Emptying did not.

**Fix.** Listing and emptying share one test of a path (`isOrWasWithin`).

**Test.** `test/projects`: `EmptyingTheTrashTakesAllThatItListsOfATreeThatWasPutBackAside`.

**Cost.** `shoal trash empty NAME` now also deletes for good what has been deleted in `NAME.not-removed-*` since, as the listing of `NAME` shows. The live part is not touched.
