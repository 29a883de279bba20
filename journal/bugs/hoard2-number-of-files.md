# HOARD2: no quota limits the number of files

A project with a quota of 1 KiB made empty files until the metadata was full. Another project's create then got ENOSPC.
Directories, links, the metadata of objects and unfinished uploads with no parts count for no bytes either. Extended attributes and the parts of uploads do.

**What is left to try.** A limit on inodes, as XFS has. That needs a new field in a project's record, and its tallies must count directories and further names, which they do not.
To charge each inode a fixed number of bytes would need neither field nor option, but would change what `du` says, and put existing projects over their quotas.

**HOARD5 and HOARD6** fill the metadata with records that last two minutes: the tombstones of renames, and the receipts of writes. Their marked tests are in `test/projects/open_bugs_test.go`.

[A patch that samples the metadata](../design/metadata-quotas.md) stops all three, and is not yet sound.
