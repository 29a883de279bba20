# SILT2: a listing with a delimiter left out a prefix that was never empty

Suspected by a tester of S3, and shown in virtual time by a lister that is paused at each of its reads. Another showed it on real processes too, with pauses of 100 ms (KELP1).

**How it showed.** `p/2/f` was put, and then `p/1/f` deleted. A listing of the bucket that ran meanwhile had no `p/`.

**Cause.** An implied directory is listed only if it holds a key, and that search is no snapshot. It read `p` before the put, and `p/1` after the delete.

**Fix.** A search that finds nothing is made again, until two in a row have read the same records, tombstones included. The directory was empty between those two.
After eight searches the prefix is listed.

**Test.** `internal/fs`: `AListingKeepsAPrefixWhoseKeysAreReplacedMeanwhile`.

**Cost.** An implied directory that holds no key is read twice. One that is changing all the time may be listed although it holds only empty directories.

**Still open.** That cost is a wrong answer, with [any delimiter](bilge9-prefix-with-another-delimiter.md). In virtual time, with 20 empty directories under a prefix and one of them being renamed, 200 of 200 listings showed it.
`AListingLeavesOutAPrefixWhoseEmptyDirectoriesKeepChanging` is expected to fail.

**A fix that was tried.** The listing failed with `503 SlowDown` after its eighth search. That ended the wrong answer, but no page with that prefix could then be listed while the renames lasted.
It also refused listings that had been right: 68 of 200 with `/`, and 51 with `-`, where a lock file came and went every few milliseconds under the same prefix.
A tombstone does not say whether it was a key's or a directory's, so the searches cannot tell the two cases apart without a new format. To show a directory that does exist is the smaller harm, so that fix was not kept.
