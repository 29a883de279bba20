# BEAT2: a listing showed keys that never existed

Found by a tester of S3, with no fault.

**How it showed.** A client moved `p/z` away, and only then made a file in it. Two in three recursive listings of `p/` showed that file as `p/z/never`. The new place could have been a private one.

**Cause.** A listing read a batch of names, and entered each directory later by its number. Nothing checked that it still had that name, nor did anything for the prefix, or for a file that was renamed and then written.

**Fix.** Three checks, in `fs/object_list.go`.

- An inode counts only if it has lost no name since its entry was made, or that entry is unchanged afterwards.
- Once the page is full, the directories that gave it keys are read again. What came from one that has moved is dropped, and the page is filled up. Those keys were absent at some moment, since no directory that holds anything can be replaced.
- The prefix is followed again. If it leads elsewhere, as after a link has been turned, the page is begun again. After 32 tries the answer is a 503.

**Test.** `internal/fs`: `AListingShowsNothingThatWasSavedElsewhere`.

**Cost.** In `test/costs` a page takes 5 round trips, where it took 4. One that descends takes another, and reads the inodes of its directories twice.
A batch with files that have lost another of their names takes one more. The ops and times in `docs/internals/costs.md` are from before.

**SHELF1.** The tester of this fix found that a link to a directory was dropped from a listing if it was turned, and its old target was then moved. With a delete that had always been so.
Such a link is now a common prefix whatever its target holds, even if that is an implied directory with no keys. The test is `AListingKeepsALinkThatIsTurnedMeanwhile`.
