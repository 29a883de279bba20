# SILT2: a listing with a delimiter left out a prefix that was never empty

Suspected by a tester of S3, and shown in virtual time by a lister that is paused at each of its reads. Another showed it on real processes too, with pauses of 100 ms (KELP1).

**How it showed.** `p/2/f` was put, and then `p/1/f` deleted. A listing of the bucket that ran meanwhile had no `p/`.

**Cause.** An implied directory is listed only if it holds a key, and that search is no snapshot. It read `p` before the put, and `p/1` after the delete.

**The first fix.** A search that finds nothing is made again, until two in a row have read the same records, tombstones included. The directory was empty between those two.
After eight searches the prefix is listed.

**Test.** `internal/fs`: `AListingKeepsAPrefixWhoseKeysAreReplacedMeanwhile`.

**Cost.** An implied directory that holds no key is read twice. One that is changing all the time may be listed although it holds only empty directories.

**What that left.** That cost is a wrong answer, with [any delimiter](bilge9-prefix-with-another-delimiter.md). In virtual time, with 20 empty directories under a prefix and one of them being renamed, 200 of 200 listings showed it.

**A fix that was tried.** The listing failed with `503 SlowDown` after its eighth search. That ended the wrong answer, but no page with that prefix could then be listed while the renames lasted.
It also refused listings that had been right: 68 of 200 with `/`, and 51 with `-`, where a lock file came and went every few milliseconds under the same prefix.
A tombstone does not say whether it was a key's or a directory's, so the searches cannot tell the two cases apart without a new format. To show a directory that does exist is the smaller harm, so that fix was not kept.

**The second fix** (`fs/object_listsearch.go`). A tombstone now says whether its name meant a file. A search that finds a later such tombstone than the search before it did knows that a key was there in between, and lists the prefix.
So lock files refuse nothing, and a listing can fail after its eighth search instead of guessing. No clock decides.
It needed no feature after all: a tombstone has a field that means nothing there, and earlier builds ignore it. Their own tombstones lack the bit, so during an upgrade a lock file can have a listing refused.

A search also reads again the entries by which it has found a key in a subdirectory. That may have been moved away, and have got the key only then.

**Its tests.** `AListingNeverShowsAPrefixWhoseEmptyDirectoriesKeepChanging`, `ALockFileThatComesAndGoesRefusesNoListing` and `AKeyInADirectoryThatHasLeftMakesNoPrefix`.

**Its cost.** A prefix whose first key lies N directories below it takes N+1 more round trips, and none if N is 0.

**What is left** is a refusal, for as long as the empty directories keep changing. `AListingLeavesOutAPrefixWhoseEmptyDirectoriesKeepChanging` is marked as expected to fail.
To answer, a listing would need a snapshot of the tree, or to know that no directory held a key while it was being renamed.
