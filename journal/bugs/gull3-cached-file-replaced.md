# GULL3: with `cache`, a file that was replaced after its listing could be opened, but never read

**How it showed.** A mount with `cache=1h` listed a directory, and an S3 PUT then replaced a file in it. Every later `open` succeeded, and its `read` got ESTALE, until something asked for the file's attributes. Found by a tester of the clients.

**Cause.** The open asked the cluster nothing. The kernel looks a name up again after ESTALE from an open, but not from a read.

**Fix.** With `cache`, the open of a file of which nothing has been read asks for its attributes, unless they are under 0.1 s old. And a read that finds a file gone has the next open fail with ESTALE, which the kernel tries again.

**Test.** `TestMount/AReplacedCachedFileIsOpenedAfresh` in `test/mount`.

**Cost.** One more round trip for the first open of each file that was listed earlier: two in place of one, if the file is small. Its time was not measured. A second epoch still asks nothing.

**What remains,** under GULL1 in the known issues. If some of the old file has been read, or it is replaced within that 0.1 s, a read of what the kernel lacks gets ESTALE until the file is opened again.
To ask at every open would end that, but every epoch would then reach the cluster, which the option is there to avoid.
