# LOCKSTEP1: beside a busy writer, an `open` was refused by a mode that another machine had changed

**Found by** a failure of `AStatTellsTheKernelDespiteABusyWriterThatTheMountMayNotLookAt` on a busy machine. The mount of 613619b0 failed 6 of 90 such runs.

**Cause.** The kernel ignores the reply to the mount's own lookup if a write ends meanwhile, so the mount holds writes back. But it let them go between two attempts. The one that had waited then ended during the next attempt, eight times in a row.

**Fix.** Writes stay held from one attempt to the next.

**Test.** That one, unchanged.
