# DOCK4: a program with a writable mapping read zeros from a growing file

**How it showed.** Eight readers followed a log that another machine appended to. Each had some other file of the mount mapped for writing. About one read in 2,000 to 9,000 had zeros that the file never held.
Found by the tester of [the fix for GUEST6](guest6-read-into-a-mapping.md), which caused it.

**Cause.** Such a program reads through the kernel's pages, as `sendfile` does. When a file had grown, the kernel's size was raised before its pages were dropped, and a reader could copy the padding of the last page in between.
The reply to a `chmod` or `utimes` raised the size in the same way.

**Fix.** The last page is dropped before the raise too (`dropPadding`). It may be read in again at once, but then has every byte that the mount knew of before the drop, and the size is raised no further than that.
Readers that spun on the end of a log with `sendfile` found zeros in 69,833 of 5.6 million calls before, and in none of 7.6 million after.

**Test.** `test/mount`: `AReaderWithAMappingFindsNoZerosAtTheEndOfAGrowingLog`, which failed ten runs of ten without the fix, and passed ten with it.
It then found zeros once in CI, on a busy machine. So the fix only narrows the bug, and that test is marked as showing it. On a quiet machine it usually passes.

**Cost.** One more notice to the kernel when a file that has pages is found to have grown. It was not measured.

**Still open.**

- With two programs that called `fchmod` without pause, such readers still found zeros in 93 of 4.1 million calls. The likely cause, not traced: the kernel never ignores that reply, so one that a raise has overtaken lowers the size and clears the end of a page that is being read.
  The mount cannot tell when a reply has been taken in, and so cannot hold the next raise until then. `AReaderFindsNoZerosInAGrowingLogWhoseModeIsBeingSet` is expected to fail.
- By reading: a truncation that extends the file raises the size with no drop before it, since the kernel writes no dirty page back meanwhile.
- By reading: Linux takes a page first and looks at the size afterwards. A reader that is preempted between the two, for the whole of the drop and the raise, still copies the padding. The runs above had `preempt=none`.
