# LAST1, LAST2: a store into what had been a page's padding was skipped, or took seconds

**How it showed.** A mount mapped a short file, and extended it by a write to a later page. A store into the first page that repeated an earlier one
was not written, although `msync` succeeded and another machine had written there meanwhile (LAST1). A store of 4,000 alternating bytes took 8 to 15 s (LAST2).
The tester of the fix for FUSE2, which had caused both, found them and proposed the cure.

**Cause.** The mount writes back only those bytes of a last page's padding that have changed. It went on doing so after the file had grown over them.

**Fix.** A write beyond the end also drops the former last page from the kernel.

**Test.** `TestWhatWasPaddingIsOrdinaryOnceAWriteHasExtendedTheFile` in `test/mount`.

**Cost.** A mapping reads that page once more.
