# FS6: a frozen rename moved a file into a removed tree, where it was deleted

**How it showed.** `mv safe/f ckpt/d/f` was paused. `rm -r ckpt` was acked, and `safe/f` was seen to be there still. The front-end woke, and the file was destroyed. The review of 7fcd523 found it in simulation.

**Cause.** The rename only watched the directories above its target.

**Fix.** A move of a file between directories [claims its records](known4-change-below-a-renamed-directory.md). To pin those directories would have made a crowd queue on them.

**Test.** `test/projects`: `AFrozenRenameDestroysNoFileOutsideARemovedTree`.

**Cost.** Such a move takes one more read and one more swap, if it watches a record in another leaf. Not measured.
