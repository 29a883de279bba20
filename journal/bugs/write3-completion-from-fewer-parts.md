# WRITE3: a second completion that named fewer parts was acked, and not carried out

**How it showed.** An upload was completed from parts 1 and 2. A completion from part 1 alone then got 200, and the object still had both. Found by the review of 7fcd523.

**Cause.** `repeatCompletion` ignored which parts the request chose, so any subset passed for a repetition.

**Fix.** It gets `NoSuchUpload` unless it chooses all the object's parts.

**Test.** `internal/s3`: `ACompletionFromFewerPartsIsNoRepetition`.

**Cost.** None.
