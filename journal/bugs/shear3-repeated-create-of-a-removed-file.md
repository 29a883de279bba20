# SHEAR3: a repeated CREATE got `NFS3ERR_ROFS`, if its file had been removed

A [lead](leads.md) that a tester had seen.

**How it showed.** A CREATE took effect, and its reply was lost. The file was removed, and the export made read-only. The repetition was refused.

**Cause.** The fix of [KNOWN9](known9-refused-call-takes-effect.md) found the call's id, but then failed to read the file's attributes for the reply. It took that for a refusal.

**Fix.** The reply has the handle, and since [HALYARD8](halyard8-repeated-create-without-attributes.md) the attributes that are still known. MKDIR, SYMLINK and MKNOD share that code.

**Test.** `test/stale`: `ACreateWhoseFileHasGoneKeepsItsAnswerWhenItsRightGoes`.

**Cost.** None.
