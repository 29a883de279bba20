# TRIAL1: programs that saved one file at once got EIO from a mount that could not trace them

**Open.**

**How it showed.** Four ranks on two mounts each opened one file with `"w"`, and wrote 250 bytes of their own. The mounts lacked `CAP_SYS_PTRACE`. Of 60 saves, 15 failed with EIO.
With the mount of b52cb85 none did. On Linux 6.1, with mounts that an ordinary user had made and with `kernel.yama.ptrace_scope=1`, 11 of 60 failed.
None failed on mounts that may trace, or when all ranks wrote the same bytes. Found in [the trials of the mount](../runs/trials-of-the-mount.md).

**Cause.** It is the price of [FUSE6's second fix](fuse6-flags-of-pwritev2.md). The first write comes at offset 0, which is also the kernel's size, so it may be one with `RWF_APPEND`.
Such a write may replace only zeros, and another machine's rank has already written there.

**Not tried.** The mount could exempt a descriptor that has created or truncated its file. But `RWF_APPEND` on such a descriptor would then overwrite another machine's bytes again, with no error.

**Test.** `test/mount`: `TwoUntracedProgramsCanSaveOneFileAtOnce` is expected to fail.
