# SPEC5 and PUB2: a clone that had to be copied stored its holes

**Found by** two testers of 613619b0.

**How it showed.** The fifth clone in a chain, of a file with one byte in 1,400 MiB, stored all of that, under no quota if a volume was being cloned. Another team then got `ENOSPC`.

**Cause.** Such a file was staged as an upload is, and that stores every byte.

**Fix.** If over a sixteenth of it is holes, the copy is an empty file into which the source's extents are written.

Those writes drop the file's tag. The first fix left it so, and its tester found that S3 then hid the object's metadata (DEEP3). The tag is now put back.

**Price.** That is slower than a draft, since it writes 1 MiB at a time.

**Test.** `TestACloneThatMustBeCopiedKeepsItsHoles` in `internal/fs`, and `TestASparseCloneThatMustBeCopiedKeepsItsLabel` in `test/projects`.

**What is left.** S3's copies and `copy_file_range` still write zeros when they cannot clone. They do so under the target's quota.
