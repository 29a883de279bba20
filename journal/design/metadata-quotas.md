# A quota bounds a project's part of the metadata

**This is not in the product.** [The patch](metadata-quotas.patch) was taken out, because `TestATeamThatHasTooMuchMetadataCanDeleteAndThenGoOn` failed in one run of ten: a team that had
deleted half of its files was still refused ten minutes later. The cause was not traced. Its other tests passed ten times of ten, but for the one of small writes, which ran only once.

**The problem.** A quota counted only bytes. A team with a quota of 1 KiB could fill the metadata with empty files, and every other team then got ENOSPC ([HOARD2](../bugs/hoard2-number-of-files.md)).
So could directories, links, S3's tags, and the records that renames and small writes leave for two minutes.

| Option | Outcome |
|---|---|
| A limit on inodes, as XFS has | Not built. It protects nobody until it is set, and any default would refuse projects that work today. It misses links, tags, tombstones and receipts |
| Count each kind of record in the tallies | Not built. It needs a new format, a count of every inode at the upgrade, and a mark in the ledger before each `mkdir` |
| Charge each inode some bytes | Not built. It changes what `du` says, and puts projects over their quotas |
| Draw records at random while room is short, and look up whose they are | Built. It has no format, covers every record of a file or a directory, and costs a request one load of a pointer |

**The rule** is in `fs/project_metadata.go`. A project with a quota is entitled to the same part of the metadata as its quota is of the capacity. Beyond that it may hold four times what is still free.
One project alone can thus take 4/5 of the room, and the next 4/5 of the rest. A fixed share would refuse many small projects at once, although none of them is to blame.
Nothing is read, and nobody is refused, until 4/5 of the room for files has gone.

**The estimate** rests on 256 draws, so a part of 80% is known to about 2.5 points. Front-ends may disagree about a project that is at its bound, and its clients then get some changes through.
A front-end renews at least 32 draws whenever it measures the free space, at three reads each.

**What it gains.** In a simulated cluster with room for 7,431 files, a team with a tenth of the capacity made each change without a pause. Before, each filled the metadata. These are from one run.

| Change | Made before EDQUOT | Room left |
|---|---|---|
| Empty files with long names | 1,553 | 13% |
| Directories | 1,657 | 9% |
| Links | 2,844 | 14% |
| Renames | 2,878 | 14% |
| Writes of one byte | 17,708 | 14% |

**A wrong step.** At first a team that had deleted half of its files was still refused ten minutes later. Its leaves were half empty, and the sweep packs leaves only once 80% of all cells are in use.
It now also packs while any project is refused. The team then went on after 4 to 18 s.

**What it does not cover.**

- A project with no quota has no bound, as for its bytes.
- A survey comes up to half a second late. In that tiny cluster a second team, at full speed, used up the last 300 KB within that time.
- Records whose inode has gone, and those that are filed by segment, count for nobody. A team that makes many is stopped later, by the rest of its records.
- Only the front-ends' logs and the error say why a project is refused. Status does not.
