# ROOM3: a restore spent the reserve for deletes

**How it showed.** The review of 613619b0 filled the metadata until clients were refused, and restored 14,000 files. The restore ran until no cell was left, and another project's deletes then got ENOSPC.

**Cause.** Only upkeep measured the room, and a tool's session does none.

**Fix.** A restore measures before it writes its plan, and between batches, as a removal does.

**Test.** `test/projects`: `TestAToolsRestoreLeavesTheReserveForDeletes`.

**What is left.** A measure lasts for 2 s, in which a tool, like a front-end, can go some way into a very small reserve.
