# SEC14: a PUT over a file of another group opened it to the key's own group

**How it showed.** A file was 0640, of the group `auditors`. Its owner's PUT left it 0640, of the group `staff`, and a colleague who had got 403 could read it. Found by the review of 7fcd523.

**Cause.** `objectMode` compared the bits, but not whose they were.

**Fix.** If the group changes, the group and others each keep only what both had.

**Test.** `internal/s3`: `APutOverAFileOfAnotherGroupOpensItToNobody`.

**Cost.** None.
