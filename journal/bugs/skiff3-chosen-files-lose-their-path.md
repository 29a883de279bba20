# SKIFF3: a restore that was run again left out files whose directory had gone, and succeeded

Found by the tester of the fix for [REEF1](reef1-plan-keeps-too-little.md), on real processes.

**How it showed.** A restore was killed when it had made some directories, which were then removed as empty. Run again after the trash's period, it succeeded with 148 of 200 files.
In virtual time it did the same if a directory had been renamed, or its trash emptied.

**Cause.** The plan kept a directory only as it had first been deleted, and not at all if it was live. Once that had expired, its files were no longer listed under the path.
And whatever was not listed was taken to be back.

**Fix.** A plan keeps every directory above its items, whenever that is deleted. A restore that is run again reads the inode of each chosen item that it has not listed.
One that is still in the trash goes back into its directory, wherever that is now. If the item or its directory has gone for good, the rest comes back and the command fails.
An inode that stands for a hard link goes when it is restored, so the plan counts those.

**Tests.** `test/projects`: `ARestoreThatIsRunAgainAccountsForAllThatItChose` and `ARestoreThatIsRunAgainMissesNoHardLinkThatIsBack`.

**Cost.** A restore that is run again reads the inodes of all that is back already. It also fails if one of those has since been deleted for good.
While it is unfinished, the directories above its items do not expire, nor do their deleted keys.

## Only hard links are taken

**How it showed.** If `shoal trash empty` took only hard links between two runs, the second succeeded without them. By the plan's count, they might have been restored.

**Fix** (`notePurge`, in `fs/trash_restoreplan.go`). That command adds a note to each plan whose hard links it takes, and the next run fails once it has restored the rest.
A restore that had listed such a link, and has only now written its plan, finds the loss itself before it changes anything.

**Test.** `test/projects`: `ARestoreThatIsRunAgainSaysIfTheTrashWasEmptiedOfAHardLink`.

**Cost.** A restore reads the inode of each hard link once more. `shoal trash empty` searches the plans twice. The note is one more piece of a plan, in the same format.
It is not left by an earlier build, or if not one cell of metadata is free.
