# GUEST1: an asynchronous write that failed cut off what other machines had saved

**How it showed.** Two ranks wrote parts of one file. One had synced its MiB. The other wrote by `io_submit`, and got EDQUOT. The file was then empty. Found by the third tester of the clients.

**Cause.** After a failed asynchronous write beyond the size that it knows, the kernel truncates the file to that size. The request is the same as that of an `ftruncate`, and the mount carried it out.

**Fix.** The mount looks in `/proc` at whoever asks for the kernel's own size (`internal/mount/truncate.go`). It refuses one that is in `io_submit`, and serves one that is in `ftruncate`.
For any other, such as a thread of `io_uring` or a caller that it may not trace, it refuses if the file would get shorter, and tells the kernel the true size.

**Test.** `test/mount`: `AFailedAsynchronousWriteCutsNothingOff`, also on a mount that may not trace.

**Cost.** On a mount that may not trace, or through `io_uring`, a true `ftruncate` to the very size that the machine last knew gets EIO once, if the file has grown elsewhere since.
