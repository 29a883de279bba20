# FS10, SEC13: eight sparse files turned a project's quota off

Found by the review of 7fcd523, twice.

**How it showed.** `truncate -s 1E` on eight files wrapped the sum round, and nobody was refused any more.

**Cause.** Any growth was allowed below the quota, and the sum has 64 bits.

**Fix.** A negative sum is over the quota. And between two refreshes, a front-end lets a project's files leap by steps of 1 GiB or more only up to 1 PiB, or the whole quota if that is more, all together.
That covers a truncate, a write, a create and a move. A bound on each file alone would not do, since 32,768 files of 500 TiB wrap right round.

That left sparse files which were there before the quota was set. So a tally now stops at 8 EiB, and a project's total has 128 bits (`project/total.go`). `shoal du` shows at most 8 EiB, and is exact again once the files have gone.

**Tests.** `TestSparseFilesDoNotTurnAQuotaOff` and `TestSparseFilesThatAreOlderThanAQuotaDoNotTurnItOff`, in `test/projects`.

**Cost.** A sparse file that is longer than both the quota and 1 PiB is refused at once. The upper bits are behind the feature `wide-totals`. A sum that had wrapped round before `shoal upgrade` needs `shoal fsck --repair`.
