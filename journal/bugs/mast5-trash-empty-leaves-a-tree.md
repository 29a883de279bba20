# MAST5, YARD1, YARD3: the trash of a tree that was put back under another name

MAST5 was a [lead](leads.md) that the tester of the operator's tools had found by reading. The tester of its fix found YARD1 and YARD3, on real processes.

**How it showed.** A part of a removed tree had been put back as `run.not-removed-*`. `shoal trash empty run` succeeded, and the rest of the tree was still listed under `run`, and took up room (MAST5).
Listings and restores match the former path of such a tree too, and emptying did not.

**A fix that was undone.** Emptying was made to match the former path too. It then destroyed what had never been at `run` (YARD1): files that were made in the live part and deleted by mistake,
and the live part itself, once that had been removed by its own name. That part holds just what the first removal had to spare. A long name that was cut to fit the suffix could even stand for its sibling.

**Fix.** `shoal trash empty` takes only what is at its path, and names each such tree that it has left.

**A whole project** that was put back so could not be listed or restored by its former path at all (YARD3), since projects were chosen by their present paths. They are now chosen by both.
If a directory has taken the name, the restore is refused, and says which path to restore.

**Tests.** `test/projects`: `EmptyingTheTrashLeavesAndNamesATreeThatWasPutBackAside` and `AProjectThatWasPutBackAsideIsFoundByItsFormerPath`.

**Cost.** It takes a second command to free that room.
