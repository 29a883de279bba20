# FS5: until `project add` had reached them, files had no trash, and one deep tree made that permanent

Found by the review of 7fcd523.

**How it showed.** A delete below a directory that had not been adopted was final, although the project was listed with its trash. A tree of over 1,024 levels stopped the adoption for good.

**Cause.** A delete went by its directory's project alone, and the walk ended at its bound on depth.

**Fix.** While a project is being added, a delete in a directory with no project climbs to look for one, to any depth. A removed tree is adopted before it is taken apart.
At first a front-end learnt of such a project only within 2 s, and deletes were final until then. Now the root directory counts the projects that have been begun,
and every delete outside projects watches that count (`fs/project_adoptions.go`). Once such a project is full, creates, PUTs, new uploads and moves climb too, and are refused.
A directory that is too deep for one walk gets another, and upkeep goes on to the other projects after an error.

**Tests.** In `test/projects`: `ATrashHoldsFromTheFirstMoment`, `ATrashHoldsWhileItsProjectIsAdded`, `ATrashHoldsAtAnyDepthWhileItsProjectIsAdded`, `AQuotaHoldsWhileItsProjectIsAdded` and `ATreeOfAnyDepthCanBecomeAProject`.

**Cost.** Every delete outside projects reads one shared page. In `test/costs` an NFS remove takes three more ops, and in a small directory three trips where it took two. An S3 DELETE costs what it did. Throughput was not measured.
While a project is being added, each such delete reads the directories above it. The count is in a field that directories did not use, and needs no feature. A tool of an earlier build does not raise it, and is noticed within 2 s as before.

**Uploads.** One that is in progress is adopted last, and its parts were let through until then, unless the project was its whole bucket. But it has a key. So while a project that is being added is full, each part outside projects follows its key and climbs, and is refused if it lies there.
The test is `AnUploadThatIsNotCountedYetCannotGrowInAFullProject`. It costs nothing at other times.

**What that left.** A file that had not been counted yet could grow past the quota. A WRITE carries only the file's handle, and a file does not know its directories.
So until the walk has come to it, it cannot be told from a file outside the project. To refuse or hold all of those would stop every other writer in the cluster, for days if the tree is large.
The outcome is the same as if the write had come just before the command.

**The last fix** gives the quota a moment from which it holds: the end of the count. Until then the command, `project list` and status say "counting".
That moment had been false too. The command returned, and the project was listed as full, up to 2 s before the front-ends knew it. And the total lacked whatever another session had adopted, until that was evicted.

So the adoption's last step now counts the dirty zones of all sessions (`putQuotaInForce`). If the project is then full, it waits for every front-end's next reading, and only then takes the flag off the top.
A change of the quota that makes a project full, or frees it, waits likewise. A front-end that is paused through that wait learns of it on waking, as it does of any other usage.

The early refusals stay. They refuse only what is sure to be over the quota, and the count of a large tree takes days.

**Tests.** `AQuotaIsInForceOnceItsProjectHasBeenAdded`, `AQuotaIsInForceOnceItHasBeenChanged` and `AFileGrowsInAFullProjectOnlyWhileThatIsListedAsCounting`. The last replaces the marked one, which asked for the quota during the count.

**Cost.** A command that leaves a project full, or frees one, takes 3 s longer, and 6 s if the project is new. To add a tree with a quota reads up to 16,384 inodes for each zone that any session has marked.
