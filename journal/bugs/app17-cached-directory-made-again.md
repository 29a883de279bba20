# APP17: with `dir-cache`, a directory that was made again could not be listed

**How it showed.** S3 removed a directory with its last key, and a PUT made it again. Every `ls` failed with ESTALE until the cache ran out. Found by the second tester of the clients.

**Cause.** Opening a directory asked the cluster nothing. The kernel looks a name up again after ESTALE from an open, but not from a listing.

**Fix.** With `dir-cache` or `cache`, the open asks for the directory's attributes.

**Test.** `TestMount/ACachedDirectoryThatWasMadeAgainIsListed` in `test/mount`.

**Cost.** One round trip for each such open.
