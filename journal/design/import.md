# Importing a directory or a bucket

*2027-01-10.* `internal/importer`, and [its page of the manual](../../docs/import.md).

**Problem.** rclone brings in 1,250 small files a second, and drops owners and times. The goals were 20,000 a second on four cores, 1.8 times that
with two importers, and memory that does not grow. An import must resume, catch up and verify, and never damage what users have at its path.

## The design

Package `importer` joins the cluster as a tool, walks the source once, and has up to 1,024 files in flight through `fs.Builder`. They share swaps and stripes
as any concurrent writes do. A bucket is read through the client of `replica`, so there is no default endpoint and no ambient key.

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
| Sharing | `--part 1/2`, by a hash of the path | Jobs are served by front-ends, which cannot see the source. Whole directories would not divide a flat corpus. A rule that goes by sizes or inode numbers can differ between machines, and then a file is nobody's |
| Hard links | Names wait until all are found, in part 1 | Linking to the first that is found makes a copy when a later run meets a new name before the old one. A table in the cluster would be bounded, and is a new stored form |
| Keys `a` and `a/b` | `a` is refused | The other way refuses a whole tree for one marker |

`fs` gains `Builder.Find`, `Move` and `Retag`. Clones and restores now make a directory without its parent's setgid bit, where they took that off afterwards. What they leave is the same.
An import needs that, since its note has the mode with which the inode is written.

## Figures

`scripts/import.sh SHOAL 100000`, on 32 cores of an AMD EPYC: four for each importer, and the rest for `shoal up` on tmpfs. Times include joining. Six runs, on two machines.

| | Seconds | At the median | Goal |
|---|---|---|---|
| 100,000 files of 4 KiB, 1,000 to a directory | 4.94, 5.02, 5.23, 5.73, 5.77, 6.08 | 18,200/s | 20,000: **missed**, but for one run |
| The same, two importers | 3.80 to 4.15 | 1.4 times | 1.8: **missed** |
| 50,000 in one directory | 2.86 to 3.15 | 16,600/s | |
| The same, two importers | 2.75 to 3.29 | 0.94 times | **No gain** |
| 25,000, ten to a directory | 1.51 to 1.75 | 15,000/s | |
| 5,000 of 150 KB | 0.82 to 1.05 | 5,800/s | |
| Four of 512 MiB | 0.80 to 1.59 | 2.3 GiB/s | rclone's: not measured |
| 100,000 unchanged | 0.89 to 1.03 | 100,000/s | |
| The same, verified | 2.59 to 3.09 | 36,000/s | |
| 10,000 objects of 4 KiB, from the same cluster | 1.19 to 1.38 | 7,700/s | |
| Four objects of 512 MiB | 1.15 to 1.79 | 1.7 GiB/s | |

The peak of memory was 534 to 553 thousand KiB for 10,000 files, and 523 to 564 for 100,000. Nothing larger was tried.
In virtual time a small file takes 1.2 Ops, and an unchanged one 0.26. At 22+2, 600 samples of 150 KB take 684 reads of drives: those that cross the end of a strip lie on two.

| Change, by itself | Effect | |
|---|---|---|
| Each part begins at another name of each directory | Two importers take 124 trips for 4,000 files, not 216. One takes 137 | Kept |
| Workers are kept, and so are their stacks | 100,000 files in 4.94 to 5.77 s, not 5.89 to 7.01 | Kept |
| 2,048 files in flight | 110 trips, not 137. But 6.19 to 6.52 s against 5.23 to 6.08, and up to 950 MB. The guess that it waited for want of files was wrong | Dropped |
| No lookup after 1,024 free names in a row; measured with the row above | Two importers take 3.76 to 4.16 s against 3.80 to 4.15. In one directory, 2.72 to 2.93 against 3.22 to 3.29 | Dropped, since it was not measured alone |

**What stands in the way.** A file costs about 160 µs of CPU, and the importer keeps three of its four cores busy. The profile is flat: 42% is the two transactions of each file, of which
the naming one runs its body twice, and 14% is the swaps. A `Builder` that writes a leaf's worth of inodes, and then of names, in one transaction should remove much of that.
With two importers a file costs about 210 µs. They share every directory, so each swap carries fewer names. Dividing by directory, where that is small, should help, if one part stays answerable for every name.

**A bug that the test of kills found.** A killed importer's last swap can surface when its page is next written. So the next run found a name free, then taken, and blamed a user. It now looks again.

## What is missing

- The goals for speed above, and samples that all lie on one drive.
- rclone's time for large files. Debian's rclone did not start on the benchmark's machine (`LoadCustomCABundleError`), so those lines of the script have never worked.
- A resumed import examines all that is done, at the rate for unchanged files, so a kill costs over 10 s beyond a million files. A large file begins again.
- Parts are fixed, and none takes over from another. Each lists the whole source, in one stream, which will limit a distant bucket. A listing that fails ends the run.
- Memory grows with hard links that wait for their other names, up to 500,000. That bound has no test.
- If the name under which a file with hard links was imported leaves it, the other names count as a user's. They are reported, and not updated.
- A sparse file is written one piece at a time. A scratch file stays if its source is deleted before the next run. ACLs are reported and not kept.
- `--verify` compares bytes, and no attributes.
- A user's writes that a client still holds in its cache are not seen, as with any rename over a file.

**Tested:** ten tests in virtual time, with a kill at every write of a small import, and a user's write at every write of a replacement. Those of `test/projects` also ran once under the race detector,
before the workers were kept. The one of kills took 19 s there on two idle cores. One test imports from a real cluster's S3. One real `kill -9` among 60,000 files was resumed, verified and checked by `fsck`.

**Not tested:** any store but Shoal; NFS or Lustre as a source; devices, sockets and ACLs; a source that changes while it is read; quotas, full clusters and failing enclosures; a cluster
of mixed builds; snapshots, copies and the trash of imported trees; progress lines, but by eye. The new tests have not been stressed. Of the other suites, only some tests of renames,
creates, clones and restores were run. `test/kept` has no imported inode, and `test/faults/PROMISES.md` no promise of imports.
