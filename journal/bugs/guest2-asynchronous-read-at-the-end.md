# GUEST2: an asynchronous read with `O_DIRECT` ended where the file no longer did

**How it showed.** One machine extended a file and synced it. On another, 100 reads of 100 by `io_submit` found the end of the file there. Found by the third tester of the clients.

**Cause.** The mount tells the kernel to go round its pages. The kernel then ends an asynchronous read at the size that it last heard of, without calling the mount.

**Fix.** A file that is opened with `O_RDONLY` and `O_DIRECT` is left to the kernel's usual path. That goes round the pages too, and asks for the size before each read.

**Test.** `test/mount`: `AnAsynchronousDirectReadSeesTheGrowthOfItsFile`.

**Cost.** Each such read takes one more round trip.

**An attempt that failed.** A build left `O_RDWR` with `O_DIRECT` to the kernel's usual path too. The mount then took that file's writes to have come through the pages, and did not drop those.
With another process storing into a mapping of the same page, 88 of 528 synced writes were lost, against none of 515 without it.

**Second fix.** The mount tells the two kinds of write apart one by one, since only one that goes round the pages names its owner. So `O_RDWR` with `O_DIRECT` takes the usual path too. The kernel now asks for the size only for a read beyond the end that it knows.
If `fcntl` takes the flag away, the descriptor works as all do before Linux 6.6. The test is `AnAsynchronousDirectReadOfAWritableFileSeesItsGrowth`.

**Proof for the rest.** A file is opened without `O_DIRECT`, and another machine extends it. In one run the program then does nothing. In the other it calls `fcntl`, and reads at the old end through AIO.
FUSE has no request for `F_SETFL`, and `fuse_direct_IO` returns 0 at the kernel's size without a request. So the mount hears the same in both, and could give the second its bytes only by learning of every change at once.
It could send all readers through the pages, but they would then meet [DOCK4](dock4-zeros-from-a-growing-file.md). `AnAsynchronousReadSeesGrowthOnceFcntlHasMadeItDirect` is expected to fail.
