# LEAD1: an append that followed a short one got EIO. It came with the fix of LIMIT9

**Found by** a tester of the fixes, by reading.

**How it showed.** A `write` of 3 MiB met a bad address after the first, and returned that count. Another machine appended. The thread's next append got EIO, although it had been made, and so did its `close`.

**Cause.** The mount was still waiting for the rest of the first call, and took the next for that.

**Fix.** It also compares the arguments of the calls. That costs nothing, since it had already read them.

**Test.** `TestAnAppendThatEndsShortDoesNotFailTheNext`.

**Left.** By reading, a call that repeats the short one with the very same arguments is still taken for its rest.
