# Importing a directory or a bucket

*2027-01-10.* `internal/importer`, and [its page of the manual](../../docs/import.md).

**Problem.** rclone brings in 1,250 small files a second, and drops owners and times. The goals were 20,000 a second on four cores, 1.8 times that
with two importers, and memory that does not grow. An import must resume, catch up and verify, and never damage what users have at its path.

## The design

Package `importer` joins the cluster as a tool, walks the source once, and has up to 1,024 files in flight through `fs.Builder`. That writes a directory's small files
in batches. A bucket is read through the client of `replica`, so there is no default endpoint and no ambient key.

There is no record of progress. Each inode gets a note of three hashes at the end of its S3 tag: its source and path, the source's version, and the attributes that it was given.
The tag is written with the inode, and any write drops it. So the note says whether a file is current, and whether it is still the importer's to replace.
It is a new stored form, behind the feature `imports`. 25d8cf4e ignores what follows a tag, but the builds since restores take any further byte to mean a derived ETag.
Two ways to do without a feature failed. In the checksum's field, every build serves the note as a checksum with no name. In the MD5's field there is no room for another store's ETag.

| Question | Chosen | Rejected |
|---|---|---|
| Where to build | In place. A file gets its name when it is whole. One with holes or attributes is made under a scratch name | A hidden tree, as a restore has, cannot catch up, and hides a week's work until its end |
| Whose file is it? | The note | Size and mtime cannot tell a user's edit from an old version. An extended attribute takes another swap, shows, and survives a write. A manifest grows, and cannot change with the file |
| Replacing | A rename that checks the old inode's tag and attributes in its transaction | `Caller.Replaces` alone. Without the check, `TestAWriteDuringAnImportIsKept` loses an acked write |
| Resuming | The same walk again | Cursors need an order that `readdir` does not promise, and catching up needs the walk anyway |
| Sharing | `--part 1/2`, by the path alone | Jobs are served by front-ends, which cannot see the source. Whole directories would not divide a flat corpus. A rule that goes by sizes or inode numbers can differ between machines, and then a file is nobody's |
| Hard links | Names wait until all are found, in part 1 | Linking to the first that is found makes a copy when a later run meets a new name before the old one. A table in the cluster would be bounded, and is a new stored form |
| Keys `a` and `a/b` | `a` is refused | The other way refuses a whole tree for one marker |

`fs` gains `Builder.Find`, `Move` and `Retag`. Clones and restores now make a directory without its parent's setgid bit, where they took that off afterwards. What they leave is the same.
An import needs that, since its note has the mode with which the inode is written.

## Figures

`scripts/import.sh SHOAL 160000`, on 32 cores of an AMD EPYC: four for each importer, and the rest for `shoal up` on tmpfs. Times include joining. The two builds ran in turn, three times each.

| Seconds | Two transactions for each file (33cccec7) | Batches (ed4f86c3) | At the median |
|---|---|---|---|
| 160,000 files of 4 KiB, 1,000 to a directory | 9.45, 10.32, 10.80 | 5.80, 5.98, 5.99 | 26,800/s, from 15,500 |
| The same, two importers | 6.79 to 7.78 | 3.81 to 3.87 | 41,600/s: 1.55 times |
| 80,000 in one directory | 5.96 to 6.23 | 4.47 to 5.11 | 17,700/s |
| The same, two importers | 5.38 to 6.19 | 3.45 to 3.62 | 1.3 times |
| 40,000, ten to a directory | 2.68 to 2.75 | 1.99 to 2.26 | 19,200/s |
| The same, two importers | 2.04 to 2.06 | 1.79 to 1.91 | 1.1 times |
| 8,000 of 150 KB | 1.22 to 1.69 | 1.02 to 1.10 | 7,800/s |
| Four of 512 MiB | 0.88 to 1.68 | 0.88 to 0.93 | 2.2 GiB/s |
| The same by rclone 1.60, with 32 transfers | 4.83 to 5.18 | 4.84 to 4.98 | 0.41 GiB/s |
| 160,000 unchanged | 1.80 to 1.89 | 1.66 to 1.95 | 86,000/s |

On another such machine the first build made 18,200 a second. It verified 36,000 a second there, and took 7,700 small objects a second from the cluster's own S3. Those two have not been timed since.

These were measured one at a time, on four busy cores that the cluster shared, or in virtual time. Most are single runs.

| Change, by itself | Effect | |
|---|---|---|
| Each part begins at another name of each directory | Two importers take 124 trips for 4,000 files, not 216. One takes 137 | Kept |
| Workers are kept, and so are their stacks | 100,000 files in 4.94 to 5.77 s, not 5.89 to 7.01 | Kept |
| 2,048 files in flight, before batches | 110 trips, not 137. But 6.19 to 6.52 s against 5.23 to 6.08, and up to 950 MB. The guess that it waited for want of files was wrong | Dropped |
| [Batches](../../internal/fs/name_build_batch.go): one transaction for each leaf of inodes, and of names | 111 µs of CPU for a file, not 184. But 4,000 files took 285 to 377 trips, not 137: a batch waited for one split after another, and its transactions for each other's intents on the directory | Kept |
| A batch first makes its directory busy, and cuts its leaves, while the inodes are written | 16,000 files take 558 to 667 trips. With only the cuts they took 822, and with only the busy directory 893 | Kept |
| Small files skip the buffer while 1 MiB is in flight, and are read into memory of their own size | 0.77 GB sent, not 1.45, and 364 MB of memory, not 529. 6.5 s, not 9.1. Padding is 3.6% at 2+2 | Kept |
| A part has a range of each directory's lanes, not a hash of the path | Two importers took 412 and 547 trips for 16,000 files, against 478. That is within the noise | Kept, for the row after next |
| A hint that a name is free spares its lookup | The CPU of each of two importers falls from 4.4 s to 3.9 | Kept |
| Beyond 4,096 names, a directory goes in the order of its lanes | 50,000 files take 12,000 swaps, not 28,600, and 2.6 s, not 3.0 | Kept |
| [Samples are packed](../../internal/stripe/write_whole.go), one to a strip | At 22+2, 94% of samples of 150 KB lie on one drive. In a stripe that is not packed, 86% do | Kept |
| A segment ends when it is too low for the oldest sample | 98.5 to 99%, and 1.01 to 1.02 reads for each. Padding is 0.2%, and up to a sixteenth of a segment stays unused | Kept |
| Samples that would make a thin stripe wait for any that is in flight | No change | Dropped |

Restores use the same `Builder`, so they get batches and packing too. They have not been timed again.

**What stands in the way of two importers.** Each keeps only 2.5 of its four cores busy, alone or not, and its CPU for a file rises from 94 µs to 118. Each part lists every directory, makes it busy,
and sets its mtime, and the first examines every file for its hard links. A run also has a fixed cost: 16,000 files take 0.9 s, of which 0.3 s is not in proportion. Without that the gain would be 1.6.
With ten files to a directory nearly all the work is the directory's, and is done twice. Giving small directories whole to one part would end that, but parts that saw different sizes could then leave a file to nobody.
A directory's batches go one at a time, which probably limits a flat corpus.

**A bug that the test of kills found.** A killed importer's last swap can surface when its page is next written. So the next run found a name free, then taken, and blamed a user. It now looks again.

## What is missing

- A resumed import examines all that is done, at the rate for unchanged files, so a kill costs over 10 s beyond a million files. A large file begins again.
- Parts are fixed, and none takes over from another. Each lists the whole source, in one stream, which will limit a distant bucket. A listing that fails ends the run.
- Memory grows with hard links that wait for their other names, up to 500,000. That bound has no test.
- If the name under which a file with hard links was imported leaves it, the other names count as a user's. They are reported, and not updated.
- A sparse file is written one piece at a time. A scratch file stays if its source is deleted before the next run. ACLs are reported and not kept.
- `--verify` compares bytes, and no attributes.
- A user's writes that a client still holds in its cache are not seen, as with any rename over a file.

**Tested:** ten tests in virtual time, with a kill at every write of a small import, and a user's write at every write of a replacement. Those of `test/projects` also ran once under the race detector,
before the workers were kept. The one of kills took 19 s there on two idle cores. One test imports from a real cluster's S3. One real `kill -9` among 60,000 files was resumed, verified and checked by `fsck`.

A later review tried faults, full clusters, quotas and changing sources on real processes: see [what it found, and what held](../bugs/imports-that-succeeded-and-were-wrong.md).

**Not tested:** any store but Shoal; NFS or Lustre as a source; ACLs; progress lines, but by eye. No sweep of kills reaches a batch of several leaves, or a packed stripe.
`test/faults/PROMISES.md` has no promise of imports.

## The goals

| Goal | Measured | |
|---|---|---|
| 20,000 small files a second on four cores | 26,800, at 1,000 to a directory | **Met** there. Missed at ten to a directory (19,200), and in one directory (17,700) |
| Two importers give 1.8 times that | 1.55 times one importer; 1.1 to 1.3 in the other shapes | **Missed** |
| Large files as fast as rclone | 0.90 s against 4.89 | **Met** |
| Memory does not grow with the source | 320 MB for 16,000 files, and 390 for 160,000. On another machine, 370 for 100,000 and 373 for 500,000 empty ones | **Met**, but for hard links that wait |
| Each sample is read from one drive | At 22+2, 99% of 4,000 samples of 150 KB. With log-normal sizes around 110 KB, 93%, at 1.13 reads each | **Nearly.** The last few of a burst make a thin stripe, and a stripe that begins with a file of over 512 KiB is not packed |
| [`find` and `du --top`](find.md) at 400,000 files a second on four cores | Among 584,000 files: 1,420,000 by name, 590,000 by size, 610,000 for `du --top` | **Met.** By size, 40,000 files at ten to a directory give 250,000, and 80,000 in one give 360,000, joining included |
