# NAMES1: a chmod, truncation or removal of a large busy file got no answer

Found by the review of 613619b0. Six clients overwrote their own blocks of a file of 32 GiB. A chmod had no answer after 130 s.

**Cause.** Such a change must first end the file's term, by a seal. Any write breaks that, and the seal of a large file outlasts the gaps between writes.
The request tried again without end. It was never refused, and so never earned a head start.

**Fix.** After three broken seals it is refused, and that counts as a defeat on the inode. Its repetitions then gain a head start, which holds the writers back.

**Price.** The writers wait for up to twice the time of those seals. **Test.** `TestAChmodOfALargeBusyFileGetsThrough` in `internal/fs`.

**Left.** A head start delays each write, and does not stop them. Under so many writers that the delayed ones leave no gap either, the change keeps being refused. A tool's request is never refused, and still waits.

**Marked test of what is left.** `TestAChmodOfALargeFileGetsPastACrowdOfWriters` in `internal/fs`. Its client backs off for 5 s. One that repeats the call at once got through at its third try, in the gap that a new head start makes.
