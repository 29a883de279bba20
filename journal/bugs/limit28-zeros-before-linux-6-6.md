# LIMIT28: before Linux 6.6, a plain read of a growing file can find zeros. It is open

**Found by** the review of 613619b0, among the limits that [DOCK4](dock4-zeros-from-a-growing-file.md) had left.

**How it shows.** Another machine appends to a log, and a `chmod` here is held up after its reply. A `pread` that is copying the new line then finds zeros.

**Cause.** Such a kernel cannot map a file shared if its reads go round the pages. So reads go through them, and meet the races of DOCK4.

**An attempt that failed.** A build sent read-only descriptors round the pages there too, by one more condition in `pageFlags`. The test, which otherwise fails within 4 s, then found no zeros in 100 s.
But on Debian's 6.1, a shared mapping of a read-only descriptor got ENODEV. That is how `np.memmap` reads a corpus. An `open` does not say whether a mapping will follow.

The other way is to refuse to mount before 6.6, which would shut out Debian 12. That was not built.

**Test.** `TestAPlainReaderOfAGrowingFileFindsNoZerosOnOldLinux` is expected to fail. It ran on Linux 7.3, with `--as-on-old-linux`.
