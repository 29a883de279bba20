# SNAP3: `shoal clone` gave two wrong attributes

Found by a tester of snapshots, the first on real processes and the second by reading. Neither was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Below a setgid directory, every cloned directory was setgid, with its source's group | A new directory inherits the bit | The mode is set again once the directory is full | `TestClonedDirectoriesInheritNoSetgidBit` in `test/projects` |
| The clone of a busy file reported fewer blocks than it had, for good | A busy file's count of holes is corrected only at the end of its term | The clone takes the attributes that a client would be shown | `TestACloneOfABusyFileCountsTheHolesThatWereFilled` in `internal/fs` |
