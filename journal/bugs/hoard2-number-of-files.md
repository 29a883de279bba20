# HOARD2: no quota limits the number of files

A project with a quota of 1 KiB made empty files until the metadata was full. Another project's create then got ENOSPC.
Directories, links, the metadata of objects and unfinished uploads with no parts count for no bytes either. Extended attributes and the parts of uploads do.

**HOARD5 and HOARD6** filled the metadata with records that last two minutes: the tombstones of renames, and the receipts of writes.

**Fix.** [A quota also bounds a project's part of the metadata](../design/metadata-quotas.md).

**Test.** `TestOneTeamCannotFillTheMetadata` in `test/projects`.
