# ADMIN8: keys that end in `/` did not come back from the trash

Found by the tester of the operator's tools.

**How it showed.** The directory was restored, but was no key any more, and had lost its metadata.

**Cause.** `unmark` dropped both before the directory went to the trash.

**Fix.** In a project with a trash the directory keeps its label, out of sight, and a flag. A restore of the directory makes it a key again. A directory that stays, since it holds other keys, counts as an item of the trash under the key's path (`fs/trash_key.go`). So the key is listed, restored and expired like the rest.

**Tests.** `TestKeysThatEndInASlashComeBackFromTheTrash`, `TestTheKeyOfADirectoryThatStayedComesBackFromTheTrash` and `TestTheKeyOfADirectoryThatStayedIsAnItemOfTheTrash`, in `test/projects`.

**Cost.** Two flags. The second changes what the tallies count, so it is behind the feature `keys-in-trash`.
