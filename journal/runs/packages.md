# The packages, installed and run

`make dist` had been checked only by unpacking its amd64 files. These trials were by hand, with packages built in a clone of a `file://` URL.

| Trial | Outcome |
|---|---|
| The `.deb` and the `.tar.gz`, unpacked outside the checkout, and `go install` in the clone | Each ran `shoal bench train` over NFS and S3, with every answer right and a clean `fsck` |
| `dpkg -i` in a guest with Linux 6.1 and systemd, and the steps of the manual | The units of an enclosure, two servers and a front-end served, with no restart, and stopped cleanly. Two more enclosures were started by hand |
| A line in `/etc/fstab`, as a systemd unit | It mounts and unmounts |
| A user other than root, in that guest | Mounts, with two addresses too, and from fstab with `user`. Appends, `flock`, a writable mapping and SQLite with a write-ahead log work |
| That user, on a directory of root's, or with `allow_other` | Refused, rightly. **But it was told to install fusermount3, which it had.** The message now says what such a user needs |
| arm64 under `qemu-aarch64`: 14 nodes on drives that amd64 had formatted | `status`, `fsck` and a cycle of 32 MiB over NFS and S3 were right, and so was an amd64 client's over S3 |
| arm64: the tests of `crc32c`, `md5lanes`, `s3/checksum` and `fabric/wire` | Pass |

Not tried: the mount on arm64, pages of 64 KiB, and real arm64 processors, whose weaker ordering of memory an emulator on amd64 does not show.

## Again, at 405cdfa8

| Trial | Outcome |
|---|---|
| The `.deb` unpacked outside the checkout, and `go install` in a clone | The training cycle was right. A plain `go install` calls its version `devel` |
| `nobody`, in a guest with Linux 6.1 | Mounts and unmounts. The manual's commands for attributes, renames and `fallocate` work |
| `nobody`, where only root may open `/dev/fuse` | Refused, with advice that suits a container |
| A key for a prefix, with the AWS CLI and `curl`: 18 requests | Listings, copies, links, snapshots and presigned URLs stayed within it, and ended with it |
| Attributes through a snapshot, and a full and a later backup | Kept |
| Checkpoints of 16 MiB under `--quota 64MiB --trash 7d` | EDQUOT at the 7th. Deletes and another team went on, and status named the command |
| `aws s3 cp` of 10 GiB within a bucket, on three cores in all | 7.7, 8.8 and 10.5 s, of which the client's CPU was 5.6, 5.9 and 7.3. With parts of 5 GB, 1.0, 1.6 and 1.2 s |
