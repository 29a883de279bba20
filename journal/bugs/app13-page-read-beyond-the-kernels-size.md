# APP13: a mapping's write-back put zeros over what another machine had appended

**How it showed.** A machine mapped a short file, and another appended to it. The first stored into its header, called `futimens`, and synced. The record had turned to zeros. Found by the second tester of the clients.

**Cause.** The page was read after the append, so it held the record beyond the kernel's size. The kernel clears that part when its size rises. [FUSE2's fix](fuse2-padding-over-an-append.md) began the padding only where the cluster's file ended.

**Fix.** The padding begins at the lowest size that the kernel can have. A byte of it is not written back if it is zero, or as it was read (`internal/mount/padding.go`). Once a `stat` has shown the program that part, the page has been dropped, and a store of zeros is an ordinary one.

**Test.** `test/mount`: `AWriteBackZeroesNothingThatWasReadBeyondTheKernelsSize`.

**Cost.** Up to one more page of memory for each padded page.
