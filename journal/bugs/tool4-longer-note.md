# TOOL4: a longer heartbeat note made old front-ends refuse writes

**How it showed.** The review of 7fcd523 built a next release that appends one byte to the note about space, as [upgrading.md](../../docs/upgrading.md) says to.
With seven of eight front-ends upgraded, the eighth answered 507 in a cluster that was 13% full.

**Cause.** `decodeReport` took bytes left over for damage. It dropped the others' reports, and so found nobody to borrow space from.

**Fix.** It ignores them. The other note, about traffic, already did. Builds up to 7fcd523 still have the bug, so nothing may be appended while a release can run beside those.

**Test.** `TestAReportIsHeardThoughALaterReleaseHasAppendedToIt`, in `internal/stripe`.

**Cost.** None.
