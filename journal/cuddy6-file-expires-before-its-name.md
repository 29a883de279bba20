# CUDDY6: a file in the trash can expire before a hard link that is still listed

Found by the tester of the operator's tools, by reading. It is what is left of [FATHOM2](fathom2-emptying-takes-anothers-bytes.md), and is open.

**How it shows.** A tree is removed at once. Before it has been taken apart, another name of one of its files is deleted. That name is listed for the whole period, but the file expires with the tree, which is earlier
by the time between the two. A restore of the name in that last stretch fails, and says that the file has gone.

**Cause.** The bytes belong to the name that goes last, and `keepName` relies on that one being kept longest. But what a removal deletes is dated by the removal, however late its turn comes.
By reading, the same goes for a file whose last name was in another project, with a shorter trash.

**What was tried.** No fix has been. `trash empty` finds such names by reading the trash of every project, which is too much for each batch that the sweep expires.
The file could instead remember when it last lost a name, which needs a new field.

**Test.** `test/projects`: `AFileStaysInTheTrashForAsLongAsItsLastNameToGo`, marked.
