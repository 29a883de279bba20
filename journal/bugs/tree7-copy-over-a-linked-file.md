# TREE7: `cp -p` over a file of a removed tree was acked and deleted, if the file had ever had another name

Found by the tester of the fix.

**How it showed.** A write and then an earlier mtime were acked after `rm -r`, and the file was deleted.

**Cause.** [FS1's fix](fs1-save-into-removed-tree.md) judged such a file by its mtime, because the removal's own deletes moved its ctime.

**Fix.** Those now move it by a nanosecond, and every file is judged by its ctime. That caused [AGAIN3](again3-removed-tree-comes-back.md).

**Test.** `TestAFileThatIsWrittenAfterItsTreesRemovalIsPutBack`, in `test/projects`.
