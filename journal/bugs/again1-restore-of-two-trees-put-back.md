# AGAIN1: of two removed trees that were put back in part, a restore of the directory above left out the earlier

Found by the tester of the fix.

**How it showed.** Two jobs' directories were removed while each wrote its log. A restore of their parent reported success, and the first had only its log.

**Cause.** [TREE2's fix](tree2-restore-of-a-tree-put-back-in-part.md) left out whatever was deleted before the latest removal below the path, whichever tree it was of.

**Fix.** The top of a tree that is put back has the flag that it would have in the trash, and each tree is restored as of its own removal. Such a restore reads the directories above its path once more.

**Test.** `TestTwoTreesThatWerePutBackInPartAreBothRestored`, in `test/projects`.
