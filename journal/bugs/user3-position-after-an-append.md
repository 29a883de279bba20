# USER3: the file position after an append pointed at another machine's record

**How it showed.** Two mounts took turns to append to one file, and asked `lseek` where each record had gone. Nine answers of ten were wrong, even under a lock. Found by the tester of the clients.

**Cause.** The kernel sets the position from the size that it last heard of.

**Fix.** Taking a lock tells the kernel the size. Without one, the mount now checks each file that is open for appending every second, so the position misses only what others did since.

**No fix left to try.** For a file without a lock, the true offset is known only when the append commits. By then the position is settled:

- `fuse_direct_write_iter` takes the offset from the kernel's size before it sends anything, adds the count that the mount returns, and stores that. `fuse_cache_write_iter` does the same. The reply to a WRITE has no other field, and a count above what was asked is an error.
- `lseek` with `SEEK_CUR` never reaches the mount.
- The mount cannot have the call started again, since the kernel rejects ERESTARTSYS in a reply. EINTR or a count of 0 would reach programs that do not try again, and a short count would tear the record.
- Moving the position from outside, by `pidfd_getfd`, can only come after the `write` has returned, and so races with the program's `lseek`.

What is left is for every append to wait until each other machine's kernel has the new size. That is a lock on the file, which programs that need the position can take. The first three points are from Linux's source, and were not tried.

**Proof.** A program appends 10 bytes to a file that its kernel takes for empty. In one run it is empty, and the position must become 10. In the other, another machine has just appended 10 bytes, and it must become 20.
The mount gets the same WRITE in both, and the only reply that reports success is the count of 10. To fail the second would refuse every log that two machines share.

**Test.** `test/mount`: `AnAppendUnderALockTellsWhereItWent`. `AnAppendWithoutALockTellsWhereItWent` is expected to fail.

**Cost.** That of [the check](user5-sendfile-stays-stale.md).
