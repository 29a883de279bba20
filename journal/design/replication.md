# Copies of a project in an S3 store

2027-01-10. `internal/replica`. [The manual](../../docs/backup.md) says how to use it.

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

## What a second reading, and real sizes, have changed

The first version passed its tests in virtual time, and had been run on 24 files.

| Found | By | Now |
|---|---|---|
| With no endpoint set, it sent the project to Amazon | Reading | There is no default. The keys come from two variables and nowhere else |
| A restore of a directory of 200,000 names failed at its very end, with "request is older than what it would replace" | The first run at size | Setting the mtime of a busy directory of over 65,536 names is refused, and a client sends it again. The builder now does too |
| A first copy of 2 million names in one directory had written 731 MiB of index after 440 s, and was stopped. 200,000 had taken 6 s | The second | Rounds, below |
| A full store stayed full, since copies expire only after a new one is made | Reading | `replicate prune`. To expire before the run was rejected: with `--full --keep 1` it could delete the only sound copy |
| Runs went on succeeding after the store had lost old packs, as a lifecycle rule would make it | Reading | Each run looks for up to 48, the oldest among them. Listing them all costs by the project's size. A random sample would let the retry pass, and clear the alert |
| A bucket that it made in a second Shoal was open to every NFS user there | Reading | It asks for mode 0700 by a header. `x-amz-acl: private` would not do, since rclone sends that for every bucket |
| One schedule's first copy, or a store that hung, held up the front-end's others | Reading | Four run side by side |
| A store's error could repeat the keys into the log, status and the record | Reading | They are taken out where the client's errors enter |
| An emptied store left the old snapshot for ever | Reading | The snapshots' names come from the URL, and not by chance |
| A daily schedule could fail for two days unnoticed | Reading | `REPLICA_FAILING` |
| A copy that expired while it was read was called damaged | Reading | It is called expired |

**Rounds.** Names come in the order of their hashes, and the index is in the order of inodes. So once the index outgrew its 96 MiB of memory, each batch read and wrote a leaf for each file.
Now about half a million names are sorted together, and each new inode is read again when its turn comes, since keeping it would take a kilobyte.

| First copy of 2 million names in one directory | Time | Index written |
|---|---|---|
| Page by page | Unfinished after 440 s | 731 MiB by then |
| In rounds | Unfinished after 200 s | 36 MiB by then |
| And with 128 inodes to a read of the snapshot, in place of 1,024 | 140 s | 59 MiB |

Each is one run. The index now takes a sixth of the CPU. A third goes to reading the snapshot's inodes: a prefetch puts their leaves among the hints, a full cache of hints drops many at once,
and they are fetched again one by one. Smaller reads have only lessened that. A view that held its past leaves itself would end it.

## Measured

Two clusters of `shoal up` in memory, and the commands, all on three cores of a busy machine. The files are empty, and in one directory. A thousand changes are 400 files replaced, 300 made and 300 deleted.

| Files | 200,000, before rounds | 2,000,000 |
|---|---|---|
| No change | 0.7 s | 0.6 s |
| One new file | 0.8 s, 12 KiB | 0.9 s, 11 KiB |
| A thousand changes, with 2.7 MiB of data | 1.7 to 1.9 s, 3.6 MiB | 2.6 to 4.2 s, 4.5 MiB |
| First copy | 6.4 s | 140 s, with 1 GB of memory |

Half a second of each is the deletion of the last snapshot. A change costs the leaves that it touches, so a thousand can touch no more than a few thousand, however large the project.

Against SeaweedFS 4.18 on loopback, with 530 MiB in 2,139 files: the first copy took 3.8 s, `verify` 1.1 s and the restore 2.1 s. A renamed directory sent 6.8 KiB, and an append to a file of 512 MiB sent 6.5 KiB.
It honours `If-None-Match`. Killed runs, a killed server and flipped bytes in its volumes each left or named what they should. Out of volumes, it did not refuse a PUT but held it, until the run was stopped after a minute. The last copy was sound.
In that run one checksum over the restored tree differed from that of the *live* tree, and the details were not kept. Three repeats, one with the same files, differed from neither the snapshot nor the live tree.
A later test showed that symptom three times in four: a directory that was filled just before the snapshot has a live mtime that runs on for another second (WEEK6). A restore has the snapshot's.

## What an attack has changed

Restores were compared with their snapshots through native mounts and boto3: once for each odd case, and 20 times amid random changes of names, bytes, links, clones and the trash.
A schedule also ran under such changes while front-ends and enclosures of both clusters were killed.

| Found | Cause | Now |
|---|---|---|
| A copy passed `verify`, and its restore failed, if the project's top had a `.trash` of its own | That name is reserved in a project, which a restore makes first | A restore may make it, as it may `.snapshot`. Making the project last would have to adopt every file |
| A file written over NFS came back without its S3 tags, its `Content-Type` and `x-amz-meta-mtime` | The restore dropped its metadata, and gave it a tag, which hides the mtime | It keeps what S3 had shown. A last byte of the tag says that it is derived, and older builds ignore that. A stored mtime would have outlived a `touch` |
| A frozen full run's manifest arrived after its number had expired. The next expiry deleted packs that the newest copy needed | Only that run withdrew it, and its session had ended | A manifest decides no deletion unless the next is made from it, or is full |
| A full copy over a damaged one could not be resumed | The damage was looked for first | A run without `--full` resumes it. One with the flag trusts nothing, not even that |
| A store that was away for a few seconds ended a restore, which then deleted all that it had made | Six attempts | It waits five minutes |
| A schedule that moved to another endpoint left its snapshot for ever | The snapshots' names come from the endpoint | The next run deletes it |
| A restored file had another ETag, if it was busy, or if only its ctime had moved by a name in another project | Its ETag comes from the ctime that the snapshot shows | The copy has that |
| `shoal clone` of a directory of 100,000 names failed at its end | The restore's own bug, above | The same cure |
| A command waited without limit for its record in the history, if that write was in doubt | Such a swap ends only with the session | The wait ends on time |

One difference is no fault. A restored file can show a hole where its source shows zeros, since a mount looks for holes only if the inode's count of them is not 0, and that count errs low.

## Left open

- A pack stays whole while any of its bytes are in use. A restore that fails or is killed starts again (THRONG4), and so does the copy of one large file. One process does all of a run.
- A manifest lists the packs that hold live nodes, at 36 bytes each. That can grow by one with each run, until a full copy.
- A copy is not encrypted, and its checksums find accidents, not forgeries.
