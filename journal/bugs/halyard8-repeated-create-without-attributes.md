# HALYARD8: a native mount gave EIO for a repeated CREATE whose file and right had gone

Found by the tester of the clients. The fix of [SHEAR3](shear3-repeated-create-of-a-removed-file.md) had caused it.

**How it showed.** A CREATE took effect, and its reply was lost. The file was removed, and the export made read-only. The mount's handler panicked on the reply to the repetition, and `open` got EIO. The mount went on.

**Cause.** That reply had no attributes, so the mount made a node with no number and no type.

**Fix** (`nfs/withdrawn.go`). The reply has the inode's number, kind and owner, as it does if the export is still writable. So do those to MKDIR, SYMLINK and MKNOD.

**Test.** `test/stale`: `ARepeatedCallSaysWhatItMadeThoughThatAndItsRightHaveGone`.

**Cost.** None.
