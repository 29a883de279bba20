# GUEST2: an asynchronous read with `O_DIRECT` ended where the file no longer did

**How it showed.** One machine extended a file and synced it. On another, 100 reads of 100 by `io_submit` found the end of the file there. Found by the third tester of the clients.

**Cause.** The mount tells the kernel to go round its pages. The kernel then ends an asynchronous read at the size that it last heard of, without calling the mount.

**Fix.** A file that is opened with `O_RDONLY` and `O_DIRECT` is left to the kernel's usual path. That goes round the pages too, and asks for the size before each read.

**Test.** `test/mount`: `AnAsynchronousDirectReadSeesTheGrowthOfItsFile`.

**Cost.** Each such read takes one more round trip.

**What remains.** A descriptor that may also write, or that got `O_DIRECT` from `fcntl`, is as before. `AnAsynchronousDirectReadOfAWritableFileSeesItsGrowth` is expected to fail.

**An attempt that failed.** A build left `O_RDWR` with `O_DIRECT` to the kernel's usual path too. The mount then took that file's writes to have come through the pages, and did not drop those.
With another process storing into a mapping of the same page, 88 of 528 synced writes were lost, against none of 515 without it.
It could tell the two kinds of write apart one by one. But `fcntl` can take `O_DIRECT` away, and those writes would then need [the means of old kernels](moor5-writes-before-linux-6-6.md), which are not exact. That was not built.
For a descriptor that gets the flag from `fcntl` no fix is possible: its path was chosen at the `open`, and the kernel ends the read without a call.
