# EDGE2: a floating address was taken from a holder that served again

**How it showed.** The review of 7fcd523 froze a front-end for about 1.6 s, let it run for a moment, and froze it again. Two front-ends answered at one address, and an acked write was undone in up to 15 of 32 files.

**Cause.** A holder that came back read its claim, found it unchanged, and answered again without writing anything. An heir that had just judged it silent then took the address, with no quiet time.

**Fix.** A member's record now has a *term*. After any doubt, a front-end writes a new term, then reads its claims, and only then answers. An heir's transaction expects the holder's record as the heir last saw it.
So either the heir fails, or the holder finds the address gone.

- An heir hears heartbeats later than it reads the pool. So it counts a holder's silence only from when it first saw that term.
- A gap of 0.9 s between two heartbeats is now a doubt, even if a short pause hid it from the 50 ms checks. No test shows that part.

A counter in each claim would have cost a write for each address, and a feature flag, since earlier builds check a claim's length. They read only the first byte of a member's record.

**Tests.** In `internal/floating`: `TestAHolderThatReturnsDuringATakeoverNeverSharesAnAddress` and `TestAHolderThatReturnsJustBeforeATakeoverNeverSharesAnAddress`. Both fail without the fix.
`test/lan` has the first case on real processes. That had stopped showing a lost write before this fix, so its passing proves little.

**Cost.** One write each time that a front-end comes back. A member's record has 8 more bytes. During an upgrade, the fix holds between two front-ends that both have it.
