# APP10: the handle of a directory outlived its move out of an export

A lead of the review of 7fcd523. The second tester of the clients repeated it every time.

**How it showed.** A directory was moved from an export to a place that its clients could not mount. With its old handle they could list, read and change all that was put there later.

**Cause.** Only a lookup of `..` checked where a directory was.

**Fix.** Every call with the handle of a directory climbs to its export's root, and gets `ESTALE` if it does not come there (`nfs/subtree.go`). A front-end remembers the answer for 3 s, which is how long a change to an export may take too.
A file does not know its directories, so its handle lasts, as on any NFSv3 server. It leads to nothing else.

**Test.** `internal/nfs`: `TheHandlesOfADirectoryEndWhenItLeavesItsExport`.

**Cost.** In any export but `/`, a front-end reads each directory that is in use, and those above it, once in 3 s. Not measured.
