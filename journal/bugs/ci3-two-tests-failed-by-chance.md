# CI3: two tests failed by chance

Both failed in one run of CI at e8d6596, on a machine that other tests shared. Somebody who had not written the changes checked each.

## `TestAWriteBehindAClosedWindowStaysOld`

**How it showed.** A held WRITE undid a newer one, in the case that is cut off from the enclosures. 80 more runs passed.

**Cause, probably.** The test gave 260 calls 100 ms to be sent, so that the front-end would stop reading. If the WRITE gets ahead of a dozen of them, nothing holds it.
It is then merely on its way for 2 s, and may rightly come last. Delaying those calls gives the same message every time. The failed run was not traced.

**Fix.** The test also waits until the calls have been sent. Its limits and workload are the same, and its checker found it as strict. It passes with that delay, and fails if a front-end does not report its cuts.

**What is left.** A stall of 700 ms just before the WRITE would still fail it. The window is then closed for under 500 ms, which a front-end takes for overload: see KNOWN2 in the README.
The checker also read of [another way](leads.md#newer-leads-not-yet-settled) to the same failure, which would be a bug.

## `TestReadersDoNotKeepATreeFromBeingRemoved`

**How it showed.** Five removals took 11 tries, where ten are allowed.

**Cause.** A try fails by chance, and the mean is 1.33. The same total came once in 135 runs, both before and after the last change to `Read`.

**Fix.** It takes the mean of twenty removals, with the same bound. Its checker showed that a tree which is never removed could then hide in the mean, so every removal must now succeed.

**It is weaker in two ways.** A removal that needs seven or eight tries now passes. And removals are a little easier among twenty trees, with a mean of 1.2. No planted bug has been tried on it.
