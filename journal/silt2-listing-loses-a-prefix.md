# SILT2: a listing with a delimiter left out a prefix that was never empty

Suspected by a tester of S3, and shown in virtual time by a lister that is paused at each of its reads. Another showed it on real processes too, with pauses of 100 ms (KELP1).

**How it showed.** `p/2/f` was put, and then `p/1/f` deleted. A listing of the bucket that ran meanwhile had no `p/`.

**Cause.** An implied directory is listed only if it holds a key, and that search is no snapshot. It read `p` before the put, and `p/1` after the delete.

**Fix.** A search that finds nothing is made again, until two in a row have read the same records, tombstones included. The directory was empty between those two.
After eight searches the prefix is listed.

**Test.** `internal/fs`: `AListingKeepsAPrefixWhoseKeysAreReplacedMeanwhile`.

**Cost.** An implied directory that holds no key is read twice. One that is changing all the time may be listed although it holds only empty directories.
