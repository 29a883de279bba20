# HOARD2, HOARD5, HOARD6: no quota limited the number of files

**How it showed.** A project with a quota of 1 KiB made empty files until the metadata was full. Another project's create then got ENOSPC.
Directories, links, the metadata of objects and unfinished uploads with no parts counted for no bytes either.
HOARD5 and HOARD6 filled it with records that last two minutes: the tombstones of renames, and the receipts of writes.

**Fix.** [A quota bounds a project's part of the metadata](../design/metadata-quotas.md).

**Tests.** `test/projects/metadata_test.go`.
