# FUSE6: `pwritev2` with `RWF_NOAPPEND` appended, and with `RWF_APPEND` overwrote

**How it showed.** On a descriptor with `O_APPEND`, a write at offset 0 with `RWF_NOAPPEND` went to the end. That came with MOUNT1's fix. `RWF_APPEND` overwrote another machine's bytes, as it always had. Found by the tester of the fix.

**Cause.** FUSE passes the flags of the open file, and not those of the call.

**Fix.** Before it moves an append to another offset than the kernel's, the mount reads the caller's flags in `/proc/TID/syscall`.

**What remains.** That needs the right to trace the caller, and does not see `io_uring` or AIO. `RWF_APPEND` is not mended: it looks like any write at the end of a file, so each of those would have to read `/proc`. That was not tried.

**Test.** `test/mount`: `AWriteWithRWFNoAppendGoesToItsOffset`. `AWriteWithRWFAppendOverwritesNothing` is expected to fail.

**Cost.** One read of `/proc` for an append that follows another machine's, and up to a second if it came by AIO from a thread that never sleeps. Not measured.
