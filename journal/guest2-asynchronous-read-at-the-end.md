# GUEST2: an asynchronous read with `O_DIRECT` ended where the file no longer did

**How it showed.** One machine extended a file and synced it. On another, 100 reads of 100 by `io_submit` found the end of the file there. Found by the third tester of the clients.

**Cause.** The mount tells the kernel to go round its pages. The kernel then ends an asynchronous read at the size that it last heard of, without calling the mount.

**Fix.** A file that is opened with `O_RDONLY` and `O_DIRECT` is left to the kernel's usual path. That goes round the pages too, and asks for the size before each read.

**Test.** `test/mount`: `AnAsynchronousDirectReadSeesTheGrowthOfItsFile`.

**Cost.** Each such read takes one more round trip.

**What remains.** A descriptor that may also write, or that got `O_DIRECT` from `fcntl`, is as before. `AnAsynchronousDirectReadOfAWritableFileSeesItsGrowth` is expected to fail.
