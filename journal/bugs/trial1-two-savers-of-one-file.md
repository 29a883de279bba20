# TRIAL1: programs that saved one file at once got EIO from a mount that could not trace them

**How it showed.** Four ranks on two mounts each opened one file with `"w"`, and wrote 250 bytes of their own. The mounts lacked `CAP_SYS_PTRACE`. Of 60 saves, 15 failed with EIO.
With the mount of b52cb85 none did. On Linux 6.1, with mounts that an ordinary user had made and with `kernel.yama.ptrace_scope=1`, 11 of 60 failed.
None failed on mounts that may trace, or when all ranks wrote the same bytes. Found in [the trials of the mount](../runs/trials-of-the-mount.md).

**Cause.** It is the price of [FUSE6's second fix](fuse6-flags-of-pwritev2.md). The first write comes at offset 0, which is also the kernel's size, so it may be one with `RWF_APPEND`.
Such a write may replace only zeros, and another machine's rank has already written there.

**Fix.** If the mount may not trace a program, and that has opened the file with `O_TRUNC` or has emptied it since, its writes are plain ones. A worker of `io_uring` that the mount can see is not exempt, and nor is `O_DIRECT`.

**Test.** `test/mount`: `TwoUntracedProgramsCanSaveOneFileAtOnce`.

**Its price, and the proof.** A program opens a file with `O_TRUNC`, and another machine writes it. In one run the program calls `write`, and must replace those bytes. In the other it gives `RWF_APPEND`, and must not.
An untraced mount gets the same WRITE in both. It now serves the first, as b52cb85 did, since training jobs do that and we know of no program that does the second.

**That fix [has been undone](limit24-untraced-append-overwrites.md),** so this bug is open again, as a refusal.

**It is open again,** since [LIMIT24](limit24-untraced-append-overwrites.md) undid this fix. That last test now passes, and `TestTwoUntracedProgramsCanSaveOneFileAtOnce` is expected to fail.
