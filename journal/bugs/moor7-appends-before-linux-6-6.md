# MOOR7: before Linux 6.6, readers saw an append where it never was

**How it showed.** On Linux 6.1, two mounts appended lines through descriptors with `O_RDWR` and `O_APPEND`. Readers on one of them got up to 11 of 685 lines wrong. The stored file was right. Found by a tester of the clients.

**Cause.** The kernel copies the bytes into its page at the size that it believes, before the mount hears of the write. The cluster puts them at the true end.

**Fix.** A file that is opened for appending goes round the pages on every kernel. Three readers then found no wrong line among 831. Nor is such an append divided between pages any more.

**Test.** `test/mount`: `AsOnOldLinux`.

**Cost.** Before Linux 6.6, a shared mapping of such a descriptor fails with ENODEV. A program must open the file again, without `O_APPEND`, to map it. Nor does the fix reach a descriptor with `O_RDWR` that gets `O_APPEND` from `fcntl`.
