# KEEL5: a lost ledger is never made anew

**Still open.** It takes three faults in one page. The tester of the fix for [CORE10](core10-lost-page-stops-a-rebuild.md) found it, and it was there before.

**How it shows.** Every file reads, but `df` gives EIO, and the limits on metadata never apply, if the ledger is one of those that are sampled. The sweep passes over its tract.

**A fix to try.** A ledger is only a guide, and one with the full reach is always safe. The rebuild could write such a one in place of tombstones. That is a new way to make a version, so it needs the model check.

**Test.** `test/restart`: `ALostLedgerIsMadeAnew`, which is marked as expected to fail.
