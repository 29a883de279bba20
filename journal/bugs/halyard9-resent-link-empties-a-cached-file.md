# HALYARD9: with `cache`, a resent `link` made the mount's own file read as empty

Found by the tester of the clients.

**How it showed.** A program on a native mount with `cache` saved a file and linked it. The reply to the LINK was lost, and the mount sent it again.
The file then had a size of 0 there. A program that wrote at its end overwrote acked bytes.

**Cause.** The reply to a repeated LINK has no attributes. The mount gave its kernel the last that it had been told, which were from before its own writes.

**Fix** (`attrAfterLink`, in `mount/names.go`). It asks for them. Only if the file has gone does it give the last ones, with a size no less than the kernel has.

**Test.** `test/mount`: `ALinkWhoseReplyIsLostLeavesACachedFileItsSize`.

**Cost.** One more round trip for a `link` that was sent twice.
