# OPS8: an enclosure erased a drive when one of its files was missing

**How it showed.** The review of 7fcd523 moved every `shoal.log` away, as a script that tidies logs might, and put them back after 5 s. By then every `shoal.fast` and `shoal.bulk` had been deleted.

**Cause.** `openStore` formatted any directory whose files did not add up to a drive.

**Fix.** It formats only if no file has an intact label or superblock. Otherwise the drive is lost, its error says which file is at fault, and the enclosure keeps trying.
A format that is cut short must not leave such a state, so it now writes its first superblock before any label.

**Tests.** `TestADriveThatLacksAFileWaitsForTheOperator` and `TestAFormatThatIsCutShortLeavesNothingToWaitFor`, in `internal/enclosure`.
`TestTampering`, `TestEitherSuperblockIsEnough` and `TestCrashWhileFormattingOverARuin` asserted the erasure, and were changed.

**Cost.** A drive that has really lost a file, or both superblocks, no longer comes back blank by itself. Its contents are rebuilt on the others, and an operator must empty it.
