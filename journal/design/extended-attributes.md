# Extended attributes, `RENAME_NOREPLACE` and `fallocate`

*2027-01-08. In force.* The native mount has all three, through procedures of Shoal's own.

## The problem

`setfattr` failed, so `rsync -X` did, and `cp -a` dropped attributes without a word. `mv --no-clobber` looked and then renamed, so two machines could both win.
glibc's `posix_fallocate` fell back on writing a zero into each block: 4,109 requests and 7 s for 16 MiB, and a race with other writers.

## Where attributes lie

| Option | Verdict |
|---|---|
| In the inode's blob, as S3's user metadata is | Every write would carry them, and the record has no room to spare |
| As S3's user metadata, for both protocols to see | Those are 2 KiB of ASCII, with names in lower case. Most values could not be shown, and an S3 key could change what `xattr(7)` guards. So the two stay apart |
| A record or more for each attribute | A change costs only its own bytes. But a listing needs a scan that is of one instant, and a long name in each of 47 keys does not fit in a transaction's decision |
| In a hidden file, in the data's space | It spares metadata, but each small attribute costs a write to the buffer, and snapshots, clones and the trash must learn of a second inode |
| **One encoding, divided among records, with its size and hash in the inode** | Chosen |

The hash does three jobs. A reader can tell records that belong together without a claim. `snapshot diff` compares two inodes, and reads nothing more. A change depends on the hash alone, and so does not start again when the file is written.
The records follow the chunks. Before them, a few KiB would push a file's last chunks out of its inode's leaf, and each append would take a second swap.

The price is that a change reads all of a file's attributes, and rewrites those records that differ. So they are bounded, at 72 KiB. ext4 allows 4 KiB.

## Keeping them from filling the metadata

Their bytes count towards the quota, and those that snapshots hold towards the limit on held bytes. That is not enough by itself: metadata has about a hundredth of the space, so a quota could cover all of it.
A weight for each byte would make usage hard to explain, and fit only one size of cluster. Instead, attributes that are larger than an empty file's records are refused once metadata is 70% full, before locks (80%) and files (85%).

## `security.capability`

Once a FUSE file system answers GETXATTR at all, Linux asks for this attribute before each write that takes its usual path. Most of the mount's writes do not take that. For the others it sets `FUSE_HANDLE_KILLPRIV_V2`, and the kernel then asks once after each refresh of the attributes.
On Linux 6.18, 100 writes made no such request with `O_WRONLY` or `O_RDWR`, and one with `O_RDWR` and `O_DIRECT`. The mount answers it itself.

**A cost elsewhere:** programs that list every file's attributes, as `cp -a` and newer versions of `ls -l` do, used to be refused by the kernel. They now make a request for each file.

## `fallocate`

Shoal never writes in place, so it cannot keep POSIX's promise that later writes find room. A refusal would not help, since glibc then makes the same promise by other means. So mode 0 extends the file if the quota and the free space allow that now.

The first idea was a SETATTR of the size, if that is larger. But any such SETATTR is a truncation, and ranks that each allocate their own range would cut off each other's bytes. EXTEND merges into the inode, as a write does.
Holes cannot be punched: a clone or a multipart object would show its base through them.

## What they take

Medians in ms of two runs, through one mount of `shoal up`, with drives on tmpfs and everything on four busy cores. Calls were on an open file.

| `fstat` | `fchmod` | Set 32 B | Get | List | Set 64 KiB | Get that | `rename` | With `RENAME_NOREPLACE` | Allocate 16 MiB |
|---|---|---|---|---|---|---|---|---|---|
| 0.50, 0.37 | 1.07, 0.64 | 2.5, 2.6 | 1.0, 1.2 | 0.57, 0.79 | 4.4, 4.7 | 1.1, 1.4 | 4.4, 3.9 | 4.0, 6.4 | 0.56, 0.61 |

A get or a set includes the GETATTR with which the kernel checks rights. A set also reads the old attributes afresh. Hints could save that trip, but it is not on the main job's path.

## Independent trials

| Trial | Outcome |
|---|---|
| Two mounts race `RENAME_NOREPLACE`, `XATTR_CREATE`, a removal, and `fallocate` against a write, through 6 kills and 3 freezes of front-ends | All of 462 rounds were right |
| `cp -a`, `rsync -X`, `tar --xattrs` of a snapshot, a clone, a restore from the trash | A file and its directory kept their attributes |
| Another user, a sticky directory, a snapshot, bad names and modes | Each was refused. `fallocate`, a truncation and a write all drop setuid and setgid |
