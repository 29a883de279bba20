# SNAP7: what snapshots held counted for the wrong project, or for none

Found by trying [the limit on held bytes](../design/held-bytes.md) through native mounts. Three parts are fixed. The last is open, and has a marked test.

**A project was charged for another's files (fixed).** One project made and deleted three files of 16 MiB, each with two names. An empty project was then said to hold 32 MiB, and a third the other 16.
Every snapshot holds a file with several names, and its bytes counted for the newest. So one team's deletes could have stopped another's writers.
They now count for the newest snapshot of the file's own project. The trimmer files a note under that one too, so that the measurement finds them.

**A deleted clone counted for nothing (fixed).** Write a file, clone it, delete it, make a snapshot, and delete the clone. After three rounds the project held 48 MiB while the clones lingered, and then 0.
A clone has no chunks of its own, and only chunks were counted. `cp` clones large files, so this needed no operator. The last version of a clone's layout record now counts, by its length.
That is too much while the source lives, as it is in the quota and the trash.

**Every snapshot held every file with several names (fixed).** Three rounds of a linked file of 1 MiB, each deleted after a snapshot of another project, stored 3 MiB and were charged nothing.
The first thought was to use `NamesOutside`. But that falls wherever there is doubt, so 0 proves nothing. `HasForeignNames` errs the other way: no link or rename crosses into a project, an adoption flags each
file that it finds in another, and the flag never comes off. So a project's file without it is held only by that project's snapshots.
Files that an early build adopted get the flag from the count of `shoal upgrade`, so no snapshot is made until that has ended.
A test links, renames, deletes and restores at random, with three adoptions paused at each write. It fails if the flag is ignored.

**A flagged file is still held for nobody (open).** Only an operator can bring that about, by making projects of two trees that share a file. Its owner can then rewrite it at any length,
and each snapshot of another project keeps one version. The second project's snapshots must, since they show it.

**What is left to try.** Each snapshot could record its bytes by the project that they came from, which needs a new record. That would refuse one team's writers for the sake of another's snapshots.
The notes of foreign names cannot narrow the holders, since they have no history.
