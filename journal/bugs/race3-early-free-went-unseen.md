# RACE3: no test noticed if a segment was let go before a file pointed into it

**How it showed.** With `Written.Done` called as soon as the bytes were stored, which loses acked data, every test passed.
The system itself was right. The review of 7fcd523 found it, and wrote the two tests.

**Cause.** The tests held a writer up by pausing its whole front-end, which then could not close its segment either.

**Fix, and tests.** Two tests hold up one call in a session that lives on: `TestStoredBytesAreKeptUntilAFilePointsAtThem` in `internal/fs`, for PUT,
WRITE and unstable WRITE, and `TestACopyIsKeptUntilItsFilePointsAtIt` in `internal/stripe`, for the cleaner. With the bug planted in `fs`, all three cases of the first fail.
Neither reaches `defragment`, which shares `deposit` and `settle` with WRITE.

**Cost.** None to the system.
