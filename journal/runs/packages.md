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
