# SNAP7: what snapshots held counted for the wrong project, or for none

Found by trying [the limit on held bytes](../design/held-bytes.md) through native mounts. Two parts are fixed. The third is open, and has a marked test.

**A project was charged for another's files (fixed).** One project made and deleted three files of 16 MiB, each with two names. An empty project was then said to hold 32 MiB, and a third the other 16.
Every snapshot holds a file with several names, and its bytes counted for the newest. So one team's deletes could have stopped another's writers.
They now count for the newest snapshot of the file's own project. The trimmer files a note under that one too, so that the measurement finds them.

**A deleted clone counted for nothing (fixed).** Write a file, clone it, delete it, make a snapshot, and delete the clone. After three rounds the project held 48 MiB while the clones lingered, and then 0.
A clone has no chunks of its own, and only chunks were counted. `cp` clones large files, so this needed no operator. The last version of a clone's layout record now counts, by its length.
That is too much while the source lives, as it is in the quota and the trash.

**What only other projects' snapshots hold counts for nobody (open).** Each such snapshot can keep all of a team's hard-linked files as they then were.

**What is left to try.** A snapshot need not hold a file whose names are all known to be in another project. But `NamesOutside` falls wherever there is doubt, so 0 does not prove that, and a wrong guess would lose a snapshot's data.
Or each snapshot could record its bytes by the project that they came from, which needs a new record. Neither was built.
