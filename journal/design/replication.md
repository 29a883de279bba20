# Copies of a project in an S3 store

2027-01-10. Built as [a patch](replication.patch), and not merged: it has no manual, and nobody but its author has tried it.
It has `shoal replicate run`, `add`, `remove`, `list`, `copies` and `verify`, and `shoal restore`.

**The problem.** The review of 25d8cf4e found that the shell recipes take 50 s for one new key among 200,000, send a renamed directory again,
and give a copy from which work cannot go on. [Change marks](change-marks.md) now tell what has changed, by inode.

| The copy's form | Verdict |
|---|---|
| One object for each file | Not built. A rename moves every object below it, and owners, links and holes have no place |
| A tree of directories by content, as in restic | Not built. It needs the paths of each changed file, which hard links make a walk, and a directory of millions is one blob |
| A chain of deltas | Not built. The cheapest to write, but dropping the oldest copy needs a compaction, and that a graph of all files |
| **A B+ tree by inode number that is never changed in place** | Chosen. Each copy stands alone, and one path is found in a few reads |

| Question | Chosen | Why |
|---|---|---|
| Which packs can go? | Each copy lists those that it is the first not to need | Marking from all the kept copies would read every index in every run |
| When has an inode gone? | It has a record for each of its names, and goes with the last | A count would not be safe to apply twice, and a resumed run repeats part of a page |
| Two runs at once | A conditional PUT of the manifest decides. A record in the cluster only spares the second its work | A paused run outlives any lock |
| The ETag of a file that was written over NFS | The restore stores it as a tag | It is derived from an inode number and a ctime, which cannot be restored |

**Measured,** once, from `shoal up` into a bucket of the same cluster: 24 files with 64 MiB took 0.35 s, and their restore 0.2 s.
An append of 9 bytes and a renamed directory then sent 2.4 KiB.

**Tested** in virtual time, against a store in memory: restores equal their snapshots amid clients, runs end or are paused at every write,
every object is damaged in turn, and a schedule outlives its front-end. The seeded test has had two seeds.
Its check for garbage showed that `verify` did not read the records of packs, which the next run needs. It now does.

**Left to do before it is merged**

- The manual, in place of the recipes of `docs/backup.md`; the formats; the runbook's entry for `REPLICA_BEHIND`; the changelog.
- A test of the commands on real processes, and runs against another S3 server and with millions of files.
- A copy is not encrypted, and a bucket of a second Shoal is open to its NFS users until its mode is set.
- A pack stays whole while any of its bytes are in use. A restore that is killed starts again. One process does all of a run.
