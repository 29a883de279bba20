# PIPE1: on a native mount, `fchmod` of a removed FIFO gets ESTALE

**How it showed.** A tester saw it once, and it happens every time. `futimens` and `fstatvfs` fail too, and so does `fchmod` of a removed directory. `fstat`, `read` and `write` work.

**Cause.** The kernel opens a FIFO without telling the mount. So the mount never asks the cluster to [keep it](../design/lingering-files.md), and it goes with its last name.

**Why it is still open.** The mount could answer from a copy of its own. But FUSE does not say whether a change of mode comes by a path or by a descriptor.
One by a path needs its ESTALE, at which the kernel looks up the name's successor. So the mount would have to track which of these it has removed itself. No program is known to need that, and it was not built.

**Test.** `test/mount`: `TheModeOfAnUnlinkedFIFOCanBeChanged` is expected to fail.
