# Bugs of 613619b0 for which no fix has been built

The review of 613619b0 found these, most of them only by reading. [The known issues](../../docs/known-issues.md) say what users would see.

[LOG15](log15-new-connection-is-not-prompted.md), [LOG22](log22-files-held-now-and-then.md),
[LOG34](log34-recovery-from-older-drives.md), [LOG35](log35-no-strip-makes-way.md), [LOG36](log36-damaged-for-good.md), [LOG37](log37-refusals-counted-apart.md), [LOG39](log39-quota-with-many-front-ends.md).

LOG41 to LOG46 are tests that have failed now and then, with no cause found. They were not tried again.
